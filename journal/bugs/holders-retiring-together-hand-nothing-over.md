# Holders that retired together handed nothing over

**Found by** a model tester. Reproduced on 24 relay processes: all five holders retire while the three spare relays are cut off for
3 s. Nothing was handed over in 3 of 3 runs. Without that cut, a spare usually acts on the first retirement, which hides the bug.

**Cause.** The first set of helpers included the retiring holder of the requested index, which makes a session invalid. All three
refused and were dropped, and two were too few. Every round tried the same set. A holder whose operator is barred had the same effect.

**Fix.** A candidate leaves out the holders that the helpers' checks exclude.

**Tests.** `holders_that_retire_together_hand_over_to_three_spare_relays` and `a_barred_holder_does_not_stop_a_repair_by_the_others`.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
