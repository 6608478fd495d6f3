# return-and-two-moves-strand-contact

- Found by: a model tester.
- Symptom: Moves to B, C, B, D and E in one backlog gave a false `conflict` and a wrong link.
- Cause: The move from B to D was followed before that from B to C, which then competed with it.
- Fix: A proof whose move count skips a move of its conversation waits for that move, or for the end of the backlog. Cost: if a notice was lost, the next move is followed only at the complete poll.
- Test: `conversation_logs::five_moves_with_returns_are_followed_in_every_order`.
- Open: a return to the first mailbox, and a stranger's return. The count at which a link was added is unknown, so waiting there would delay ordinary moves away from a lost phone. `moves_that_return_to_the_first_mailbox_are_followed_in_every_order` is expected to fail.
