# lost-phone-procedure-omits-mailbox-move

- Found by: a model tester, on real processes.
- Symptom: A contact that `mailbox move` had moved after the backup got a `conflict` from the procedure for a lost phone, and kept writing to that phone.
- Cause: The backup announced a move from a mailbox that the contact knew to be left, which must authorize nothing.
- Fix: The procedure was incomplete. It now repeats later moves, and says to exchange links if the backup lacks their mailbox.
- Cost: One more manual step.
- Test: `moves::the_lost_phone_procedure_reaches_a_contact_whose_later_move_it_repeats` follows it. No code changed.
- Open: the procedure of 0.2.0 had no such step, and a user may not remember a move. `contact_changes::a_retirement_reaches_a_contact_that_was_moved_after_the_backup` is expected to fail. The backup cannot tell which mailbox the contact knows, and a proof from each would reveal a tip line. The contact could return a tag from the first notice that only its sender can verify. That needs a new exchange, and was not built.
