# restore-after-recovery-keeps-later-move

- Found by: a model tester, by reading, and confirmed on real processes in 2 of 4 runs.
- Symptom: Bob recovers, backs up, moves Alice twice, and restores that backup. Although he writes to her, her replies are `saved` in a mailbox that his backup lacks, and are lost.
- Cause: A revision is the time plus a secret offset, which was a hash of the current credentials. After half of all recoveries the offset was lower, by up to 8 years. Revisions then only counted up from the last one, so the restore's was below that of the later moves.
- Fix: An identity stores its offset at its creation, and keeps it in all generations.
- Test: `recovery::a_restore_undoes_the_moves_that_followed_a_recovery`.
