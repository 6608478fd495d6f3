# Open: a holder that is always 2.3 s late blocks a repair

- **Found by:** A model tester, on real processes.
- **Symptom:** With two holders lost, nothing was repaired in 270 s (3 of 3 runs). At 1.5 s it took 48 s. A late member that holds nothing slowed the repair of 2,935 envelopes from under 60 s to 166 s, and 40% of them got surplus copies.
- **Cause, by reading:** In `send_request` of `replication/rpc.rs`, a probe times out after three intervals of 700 ms, without the grace period. The late peer's packets clear its silence, so each probe waits for it and then omits it.
- **Untried:** An interval from that peer's own round-trip time. It lets a liar slow each probe, so the takeover's timing must be measured with it.
- **Test:** `repairs_with_a_holder_that_is_2300_ms_late`, which is expected to fail.
