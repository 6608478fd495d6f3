# lost-phone-procedure-sends-link-to-blocked-contact

- Found by: a model tester.
- Symptom: The procedure for a lost phone sent the new link to a contact that had been blocked after the backup.
- Cause: `docs/safety.md` asked for no backup after a block, and retired the mailbox directly after the restore.
- Fix: The procedure was wrong, and a backup cannot know of a later block. The page now asks for a backup after each change of a contact, and for repeating later changes before the retirement.
- Test: none in the suite, since no code changed. The tester's script holds with the new step, and with a backup after the block.
- Cost: One more manual step in the procedure.
