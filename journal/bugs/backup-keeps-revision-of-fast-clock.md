# A backup keeps the revision of a fast clock

- **Found by:** A model tester, on real processes.
- **Symptom:** Bob restores with a clock that is a day ahead, and backs up before he connects. Later he restores that backup, moves Alice, and restores it again. Her messages go to the mailbox that he lacks.
- **Cause:** The record that marks a revision as provisional was not backed up, so both restores counted on from the future one.
- **Fix:** It is backed up.
- **Cost:** If the original device prints a link offline after that backup, the link outranks its restores until that date, as it does for any other backup.
- **Test:** `a_backup_does_not_make_the_revision_of_a_fast_clock_final`.
