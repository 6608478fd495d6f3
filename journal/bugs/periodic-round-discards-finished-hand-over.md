# A periodic round discards a finished hand-over

**Found by** a model developer: `holders_that_retire_together_hand_over_to_three_spare_relays` fails with 15 of 100 values of `GULLWING_TEST_SEED`. It was shown on simulated time only.

**Symptom.** The third retiring relay exits after 102 to 348 s, where the test allows 90. With the other 85 seeds it takes 46 to 77 s. **The defect is the product's, but no fragment is lost or unrepaired.**
With every seed the three spare relays had their indexes after 1 s, and all five indexes existed in each second of 30 minutes. The two holders without a successor kept running, as they must.

**Cause.** While an envelope lacks an index, a retiring relay's round finishes only after three unfinished ones. That round takes 2 s, because it asks the members that have exited. If the periodic round falls due meanwhile,
`finish_round` takes the result for that of a round from before the retirement, and discards it. The count of unfinished rounds is reset all the same. The next four rounds take about one round interval, so the collision
can repeat: seed 54 has five. Exactly the 15 failing seeds have a discarded round.

**Fix.** The periodic tick schedules no successor for a running round of a hand-over. An unfinished round schedules its own, and a change of members or a peer's request still discards the result.

| Variant | Seeds | Over 90 s | The third exit, s |
| --- | --- | --- | --- |
| Unchanged | 100 | 15 | 46 to 348, median 63 |
| No periodic round during a hand-over | 100 | 0 | 47 to 88, median 76 |
| **None while its round runs** | 400 | 0 | 44 to 89, median 70 |

**Test.** `a_periodic_round_does_not_delay_a_finished_hand_over` fails without the fix.
