# A holder that is always 2.3 s late blocks a repair

- **Found by:** A model tester, on real processes.
- **Symptom:** With two holders lost, nothing was repaired in 270 s (3 of 3 runs). At 1.5 s it took 48 s. A late member that holds nothing slowed the repair of 2,935 envelopes from under 60 s to 166 s, and 40% of them got surplus copies.
- **Cause, by reading:** In `send_request` of `replication/rpc.rs`, a probe times out after three intervals of 700 ms, without the grace period. The late peer's packets clear its silence, so each probe waits for it and then omits it.
- **Fix:** A requester whose probe has no set of k helpers probes again with the grace period of 6 s, which then also applies to the manifest. A helper gives that period only to the other helpers of the request. A timeout from each peer's own round-trip time was rejected, because a liar could then slow every probe.
- **Remains:** A late member still costs each probe 2.1 s, and its index can get a surplus copy. A helper's term takes two of its delays, so from about 4 s it misses the timeout of 8.4 s (calculated).
- **Test:** `repairs_with_a_holder_that_is_2300_ms_late`, which fails without the fix.
