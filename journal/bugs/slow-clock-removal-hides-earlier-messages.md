# A removal by a slow clock hides earlier messages

- **Found by:** A tester (a model), with the script `slow-clock-removal-hides-earlier-messages`.
- **Symptom:** What the member had written before its removal was never shown.
- **Cause:** The removal took its time before a guard had corrected the clock.
- **Fix:** That time is provisional, and is corrected in the group and its queued updates before any seal.
- **Cost:** The first send of a process with such a time waits for its guard, instead of sealing early.
- **Test:** `a_removal_by_a_slow_clock_hides_no_earlier_message`.
