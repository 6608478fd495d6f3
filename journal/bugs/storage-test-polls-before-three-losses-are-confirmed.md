# The storage test polled before three losses were confirmed

- **Found by:** One full CI run. The test passed 74 of 74 repetitions.
- **Symptom:** In `recovers_from_an_old_backup_damaged_files_and_an_empty_disk`, the last `receive` delivered the text and exited with 3.
- **Cause:** The test was wrong. Each of its three faults is a [loss](../../docs/replication.md#complete-polls), and three make a poll incomplete until a scan has confirmed a repair. It waited only for the fragments.
  It usually passed, probably because its backup is so young that no peer has seen a later version of the store. The failed run logged that rollback.
- **Evidence:** With 22 s between the backup and its restore, 14 of 15 first polls exited with 3 and the same warning. The next poll was complete, or one within 8 s if the validators had been paused.
- **Wrong guess:** That pausing the validators alone would show it. All six such runs exited with 0.
- **Fix:** The first poll must still deliver the text, and may exit with 3. A later one must be complete, and the history must have each text once. That passed in all 63 runs, with and without the delay.
- **Cost:** One more poll.
