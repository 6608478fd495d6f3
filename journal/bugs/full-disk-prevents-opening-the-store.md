# Open: a full disk prevents opening the store

- **Found by:** A tester (a model), on real processes with a full tmpfs.
- **Symptom:** `history`, `status`, `contact list` and a `backup` to another disk exit with 1, unless another process has kept the store open. Nothing is lost.
- **Cause, by reading:** The last close deletes `client.db-shm` and `client.db-wal`, and the next open cannot allocate them.
- **Fix:** Not tried. SQLite's exclusive locking mode needs no shared memory file, but would block other processes.
- **Test:** `reads_the_history_on_a_full_disk_while_no_process_has_the_store_open`, expected to fail.
