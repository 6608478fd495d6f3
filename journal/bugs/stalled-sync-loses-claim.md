# stalled-sync-loses-claim

- **Found by:** A model tester of the [claim worker's deadline](overloaded-relay-misses-claim-window.md), in 2 of 2 runs.
- **Symptom:** A relay on a fast disk earned nothing when `fdatasync` began to block before its claim window.
- **Cause:** A file that had synchronized in under 8 ms was synchronized on the relay's only thread. The first stall stopped every task and timer.
- **Fix:** Every synchronization runs on a second thread. Reads and writes do not, so a relay that blocks in one is down for that time.
- **Cost:** In the earlier comparison of `journal/message-cost.md`, a saved p99 of 58 to 76 ms instead of 44 to 46 ms. It was not measured again.
- **Test:** `never_synchronizes_a_file_on_the_relays_thread`, which replaces the test of the removed policy.
