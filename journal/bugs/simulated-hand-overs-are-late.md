# simulated-hand-overs-are-late

- Found by: the simulator, as `unrepaired` in 7 of 5,000 seeds at 4df0ece.
- Seeds 3479, 10982, 11075, 11200 and 11224: every member had a fragment, and two had the same index. That is the known issue that no relay is free for a repair.
- Symptom: In seeds 11479 and 11545, a retiring holder still had its fragment after 90 s.
- Cause in 11479: The retiring holder could not help with its own index, and the only other k holders included a liar.
- Fix: An uncounted holder may be a helper for its own index. The other coefficients are then zero, so the successor learns that shard alone, and k helpers still record its grant.
- Cost: None on the first set of helpers, which is unchanged.
- Tests: `a_retiring_holder_is_replaced_within_90_seconds` and `hands_over_although_two_other_holders_withhold_their_terms`.
- Cause in 11545: Both members without a fragment had rebuilt other indexes and then lost their disks. That is [the open limit](hedged-puts-prevent-repair.md) that no relay is free. `a_retiring_holder_is_replaced_after_both_spare_relays_have_lost_other_indexes` is expected to fail.
