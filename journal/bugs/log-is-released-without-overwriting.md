# Deleted records stayed in the freed blocks of the write-ahead log

- **Found by:** A model's review, from the system calls of `receive` and `history delete`.
- **Symptom:** `client.db-wal` was truncated and deleted, and never overwritten. With the passphrase and a disk image, erased messages could be recovered.
- **Cause:** `secure_delete` covers the database's pages, and not the log's earlier frames.
- **Fix:** The store opens SQLite with a file system that zeroes a log before it truncates or deletes it, which happens under SQLite's locks. The header is zeroed and synchronized first: after a crash, a
  valid header would replay the first frames over the newer database. Zeroing from outside SQLite was rejected, because another process could append to the zeroed log.
- **Cost:** Each purge or last close with a log that is not empty writes it once more, with two synchronizations.
- **Test:** `overwrites_the_log_before_a_purge_truncates_it`, `overwrites_the_log_before_the_last_connection_deletes_it`.
