# An idle follower's CPU time was quadratic in its mailboxes

- **Found by:** A model tester, on real processes.
- **Symptom:** An idle daemon with 500 mailboxes took 22% of a core in a development build, and 46% in an earlier measurement.
- **Cause:** Each mailbox's task listed all mailboxes every second, to notice its own publication.
- **Fix:** It reads only its own record. That daemon then took 6.7%, over 100 s on a busy machine.
- **Cost:** None. Each round, about every 90 s per mailbox, still lists all mailboxes.
- **Test:** `no_mailbox_of_an_idle_follower_lists_the_others_every_second`.
