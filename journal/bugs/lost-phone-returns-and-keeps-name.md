# lost-phone-returns-and-keeps-name

- Found by: a model tester.
- Symptom: After its owner's move, a lost phone moved to another mailbox, wrote, and moved back. In about half of the backlog's orders its message kept the contact's name, and there was no `conflict`.
- Cause: If the return is opened before the owner's notice, the thief's mailbox becomes a former mailbox of the contact, and no record of the departure to it remains to compete with the owner's.
- Fix: Applied proofs and the contact's earlier state are kept until the backlog ends. The contact then takes the earliest move from each mailbox that it reaches (`contacts/move_order.rs`). A later move from a mailbox that it has left is a `conflict`, and the mailboxes of that branch lose the contact's name.
- Failed attempt: comparing only proofs with equal move counts missed a phone that had moved after the backup.
- Also found by the property test: a stranger's competing move erased the record that a named contact had left a mailbox, and a phone that had returned to the contact's mailbox was not reported.
- Cost: one more record per mailbox that a proof leaves, and per contact that moves. The thief's moves can be reported as `moved` before the `conflict`.
- Test: in `conversation_logs`, `a_lost_phone_that_moves_away_and_back_is_a_conflict` and `a_lost_phone_that_returns_with_other_move_counts_is_a_conflict`; `arrival_order::every_order_of_a_backlog_follows_the_owner_that_moved_before_its_lost_phone`, which failed for 55 of 192 seeds before.
