# A blocked file froze the daemon

- **Found by:** A model tester, at f4fde224.
- **Symptom:** Two sends of FIFOs stopped every connection, and SIGTERM. Separately, a repeated send of a file failed after a rename.
- **Cause:** The read ran on a worker of the runtime. The cost was computed before the key was looked up.
- **Fix:** The read has its own thread, and the key comes first.
- **Cost:** A thread per file.
- **Test:** `a_blocked_read_delays_no_other_call_and_a_repeated_send_outlasts_a_rename`.
