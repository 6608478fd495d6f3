# Correcting a validator's clock froze it

- **Found by:** A model tester, at 5404910.
- **Symptom:** It stood still for about the size of the step back. Two such steps stopped the ledger.
- **Cause:** commonware's deadlines and rate limiters use calendar time.
- **Fix:** The validator reads the clock twice a second, and enters its term again when a reading is below the last.
- **Cost:** It replays up to 64 blocks after such a step.
- **Test:** `two_validators_whose_clocks_step_back_vote_with_new_engines`, which failed without the fix. It checks the engine's restart, since a test cannot set the system's clock.
