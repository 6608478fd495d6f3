# return-and-two-moves-strand-contact

- Found by: a model tester.
- Symptom: Moves to B, C, B, D and E in one backlog gave a false `conflict` and a wrong link.
- Cause: The move from B to D was followed before that from B to C, which then competed with it.
- Fix: A proof whose move count skips a move of its conversation waits for that move, or for the end of the backlog. Cost: if a notice was lost, the next move is followed only at the complete poll.
- Second fix: That did not cover a return to the first mailbox, whose count is unknown, or a stranger. The end of a backlog now orders its moves (`contacts/move_order.rs`), and corrects the link, the names of messages and the confirmations. Cost: until then the link can be outdated, and `moved` can be reported more often than the contact moved. Each envelope of a contact that has moved twice costs one more write.
- Also found by the property test: a stranger's own earlier move was taken for a competing one, and a return reverted a confirmation for good.
- Test: in `conversation_logs`, `five_moves_with_returns_are_followed_in_every_order` and `moves_that_return_to_the_first_mailbox_are_followed_in_every_order`; `arrival_order::every_order_of_a_backlog_follows_the_returning_moves_of_one_device`.
