# The daemon uploads the message of a running `send` again

- **Found by:** A model tester, on real processes.
- **Symptom:** At 64 kbit/s, 60 kB took 70 s and 561 kB beside the daemon.
- **Cause:** The daemon attempted another process's message after 2 s.
- **Fix:** A send that lasts over a second touches an empty file each second, and a follower waits while that is under 5 s old. It now takes 34 s and 268 kB, as
  without a daemon. A lease in the store would cost a durable commit per renewal. A lock needs a descriptor per message, and a suspended sender would keep it.
  The stored progress changes only at the end of an attempt.
- **Cost:** A daemon takes over from a killed send after up to 7 s. A poll, or a second follower, can still repeat a running upload.
- **Test:** `a_daemon_leaves_a_message_to_its_running_send_until_that_is_killed`.
