# A distant holder keeps deleted fragments

- **Found by:** A model tester, on real processes.
- **Symptom:** A holder with a round trip of 1 s that missed the deletion of 2,936 fragments still had 501 and 2,685 after 300 s. At 1.9 s, none of 981 was erased in 720 s. At 500 ms all went within 40 s.
- **Cause, by reading:** `delay_estimator.rs` caps a path's baseline at 600 ms, so distance counts as congestion. The repair window falls to its minimum and also paces `ListTombstones`, and `reconcile_with_peer` starts again after 24 s.
- **Fix:** Each fragment that a peer's tombstone erases lets one tombstone query bypass the repair window, up to 128. Without that credit, a limited relay descends one range at a time, and so reaches its first erasure before the deadline. Only a valid tombstone earns credit, so under congestion the added traffic is at most one cell per deleted fragment.
- **Remains:** Distance still counts as congestion, because a standing queue looks the same. Such a relay's summaries and repairs stay paced, at about one summary a second with a round trip of 1.9 s (calculated). So a relay that has missed deletions in dozens of groups still needs over five minutes. The congestion benchmarks were not repeated.
- **Test:** `a_holder_with_a_round_trip_of_1900_ms_deletes_within_five_minutes`, which fails without the fix.
