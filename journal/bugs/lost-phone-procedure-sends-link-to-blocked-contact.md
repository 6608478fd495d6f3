# lost-phone-procedure-sends-link-to-blocked-contact

- Found by: a model tester.
- Symptom: The procedure for a lost phone sent the new link to a contact that had been blocked after the backup.
- Cause: `docs/safety.md` asked for no backup after a block, and retired the mailbox directly after the restore.
- Fix: The procedure was wrong, and a backup cannot know of a later block. The page now asks for a backup after each change of a contact, and for repeating later changes before the retirement.
- Test: the end-to-end test `the_lost_phone_procedure_reaches_a_moved_contact_and_omits_a_blocked_one` reads its commands from the page. `moves::the_lost_phone_procedure_withholds_the_link_from_a_contact_that_is_blocked_again` also omits the step.
- Cost: One more manual step in the procedure.
