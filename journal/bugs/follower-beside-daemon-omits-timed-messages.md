# A follower beside a daemon omits messages with a short timer (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** With a timer of 1 s, `receive --follow` beside a daemon printed 5 and 2 of 12 texts. Alone it printed all.
- **Cause:** It prints another process's delivery only after two scans, which take 1 to 8 s, and `erase_timed_messages` spares only what its own process has not emitted.
- **Fix:** None tried.
- **Test:** None yet.
