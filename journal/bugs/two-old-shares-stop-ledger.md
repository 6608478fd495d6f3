# Open: two of four validators restored from before a resharing stop the ledger

- **Found by:** A model developer, at 5404910.
- **Symptom:** No quorum has shares of one term.
- **Cause:** Two current shares are below the threshold.
- **Fix:** None is possible: if old shares could stand in, a resharing would protect nothing.
- **Cost:** None.
- **Test:** `the_ledger_resumes_after_two_validators_are_restored_from_before_a_resharing`, expected to fail.
