# `receive --follow` omits what the daemon fetches

- **Found by:** A model tester, on real processes.
- **Symptom:** Beside the daemon, a follower printed 5 of 30 messages, and no later `receive` printed the rest.
- **Cause:** Only a process that prints retained its events, and a follower printed only its own deliveries.
- **Fix:** A follower holds a shared lock on `consumer.lock`. Every process retains its events while that lock is held, and the follower scans
  for them each second. It prints them once a scan finds nothing new, or after 8 s, so that a backlog is sorted. A flag in the store was rejected,
  because a killed follower would leave the daemon retaining for ever. So was the event log, which cannot be closed again and has no at-most-once output.
- **Cost:** One `open` per transaction with a delivery, and one read per second in a follower. Another process's message is printed 1 to 2 s late.
- **Test:** `a_follower_prints_what_the_daemon_fetches_only_while_it_runs`.
