# A routine poll exceeds its timeout beside a suspended reader

- **Found by:** A model tester, on real processes.
- **Symptom:** A new client's poll with a timeout of 2 s took 5.1 s.
- **Cause:** Each poll empties the write-ahead log, and a client's first attempt waited 5 s for the reader.
- **Fix:** Every purge within a poll or a send waits 200 ms, and the next poll repeats it. Shortening the wait of all erasures was rejected, because a user's deletion beside a busy
  daemon would more often leave its copy in the log.
- **Cost:** 200 ms per poll while the reader is suspended.
- **Test:** `a_poll_does_not_wait_for_the_snapshot_of_a_suspended_process`, `a_poll_that_erases_a_message_does_not_wait_for_a_suspended_process`.
