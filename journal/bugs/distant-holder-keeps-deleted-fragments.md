# Open: a distant holder keeps deleted fragments

- **Found by:** A model tester, on real processes.
- **Symptom:** A holder with a round trip of 1 s that missed the deletion of 2,936 fragments still had 501 and 2,685 after 300 s. At 1.9 s, none of 981 was erased in 720 s. At 500 ms all went within 40 s.
- **Cause, by reading:** `delay_estimator.rs` caps a path's baseline at 600 ms, so distance counts as congestion. The repair window falls to its minimum and also paces `ListTombstones`, and `reconcile_with_peer` starts again after 24 s.
- **Untried:** Resume the reconciliation where it stopped, and exempt the requests whose responses erase fragments. Both change the behaviour under congestion.
- **Test:** `a_holder_with_a_round_trip_of_1900_ms_deletes_within_five_minutes`, which is expected to fail.
