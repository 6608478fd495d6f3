# simulated-hand-overs-are-late

- Found by: the simulator, as `unrepaired` in 7 of 5,000 seeds at 4df0ece.
- Seeds 3479, 10982, 11075, 11200 and 11224: every member had a fragment, and two had the same index. That is the known issue that no relay is free for a repair.
- Seeds 11479 and 11545: a retiring holder, which the check does not count, still had its fragment after the 90 s. It handed it over 325 s and 137 s after its retirement. In 11479, a candidate kept choosing a lying member as a helper. The delay of 11545 was not traced.
- Open, without an attempted fix. No index was lost. `a_retiring_holder_is_replaced_within_90_seconds` is expected to fail.
- Cost: None.
