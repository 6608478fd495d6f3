# A follower beside a daemon omitted messages with a short timer

- **Found by:** A model tester, on real processes.
- **Symptom:** With a timer of 1 s, `receive --follow` beside a daemon printed 5 and 2 of 12 texts. Alone it printed all.
- **Cause:** It prints another process's delivery only after two scans, which take 1 to 8 s, and the erasure spared only what its own process had not emitted.
- **Fix:** While a follower runs, every process spares a message that it has not printed, for up to 15 s after the expiry. Reads hide such a message. Printing it at once was rejected: it would
  reorder a backlog, and still lose the race on a busy machine.
- **Cost:** That message is erased up to 15 s late. A follower that is suspended for longer omits it.
- **Test:** `a_follower_prints_the_disappearing_messages_that_the_daemon_fetches`.
