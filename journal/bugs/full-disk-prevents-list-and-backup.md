# A full disk prevented the list of conversations and a backup

- **Found by:** A model tester.
- **Symptom:** With an expired message, `conversation.list`, a file's export and the event log failed. A backup needed the write lock if any message had a timer.
- **Cause:** Each erased first, or deleted in a transaction that it rolled back.
- **Fix:** They delete in an overlay of a snapshot, which is only in memory.
- **Cost:** None. A store that no process has open still needs 32 kB for SQLite's shared index.
- **Test:** `reads_and_backups_omit_the_expired_messages_that_a_full_disk_keeps`, `an_overlay_equals_a_write_transaction`.
