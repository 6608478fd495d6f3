# lost-phone-procedure-omits-mailbox-move

- Found by: a model tester, on real processes.
- Symptom: A contact that `mailbox move` had moved after the backup got a `conflict` from the procedure for a lost phone, and kept writing to that phone.
- Cause: The backup announced a move from a mailbox that the contact knew to be left, which must authorize nothing.
- Fix: The procedure was incomplete. It now repeats later moves, and says to exchange links if the backup lacks their mailbox.
- Cost: One more manual step.
- Test: `moves::the_lost_phone_procedure_reaches_a_contact_whose_later_move_it_repeats` follows it. No code changed.
