# A validator that is lost in step 4 blocks the recovery

- **Found by:** A model tester, on real processes.
- **Symptom:** If only one former validator had saved the new handover, step 4 needed the lost validator, and step 2 failed with "no 2 have the same state".
- **Cause:** The others could not verify that handover, because no directory had the new key.
- **Fix:** A validator that has abandoned the old chain for a request accepts a handover with that request's key, and asks its committee for one. So the
  survivors converge once they are started. With a quorum the ledger resumes, and otherwise they have one state for a repetition. Testing the latter showed
  that a former validator then refused to start with its share of the first recovery's key, which is fixed too.
- **Cost:** The operators must start their validators before they repeat step 2.
- **Test:** `the_ledger_resumes_after_only_one_former_validator_has_completed_a_recovery`, `a_recovery_can_be_repeated_after_only_one_former_validator_has_completed_it`.
  The latter was expected to fail, and repeated step 2 without that start.
