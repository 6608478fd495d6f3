# An ordinary round counted as a turn

**Found by** a model tester, by reading the code.

**Symptom.** By calculation, a deletion could take 150 s after a partition.

**Cause.** Any request for a summary near its sender's turn let the receiver skip a round, although only a turn asks stale holders for one.

**Fix.** A turn has its own request.

**Cost.** None was measured. The late deletion of [one run](../final-checks.md#the-frozen-code) of `mixed.toml` stays untraced: with its rounds of 4 s, this cause
explains at most 6 s of 23.

**Test.** `skips_no_round_for_an_ordinary_round_of_the_member_whose_turn_is_due`.
