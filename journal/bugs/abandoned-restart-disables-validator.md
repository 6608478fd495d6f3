# An abandoned restart disabled its validator

- **Found by:** A model tester, at 5404910.
- **Symptom:** After a complete copy returned, one validator kept waiting for a quorum to restart.
- **Cause:** Only a decision for that exact height ended the wait.
- **Fix:** [A restart starts a new chain](returning-validator-reverts-restarted-ledger.md). A request lapses when the chain passes its height.
- **Cost:** None.
- **Test:** `the_requests_of_a_minority_lapse_when_a_complete_copy_returns`.
