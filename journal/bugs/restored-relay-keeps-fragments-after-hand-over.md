# A relay that was restored after its hand-over kept delivered fragments

**Found by** simulator seed 10108, as `late_deletion`. The fix of `three-retirements-make-polls-incomplete` had caused it.

**Cause.** Such a relay is a member of no group, so its peers refused it the tombstones.

**Fix.** A relay whose entry shows a hand-over erases whatever fragments it has.

**Test.** `a_relay_that_is_restored_after_its_hand_over_erases_its_fragments`.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
