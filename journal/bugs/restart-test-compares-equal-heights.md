# restart-test-compares-equal-heights

- **Found by:** A model developer, in one of three runs.
- **Symptom:** `a_quorum_restarts_from_any_backup_and_a_returning_validator_follows` failed with "blocks were undone".
- **Cause, by reading:** The test waited for the block after one validator's certified height. If that validator was one block behind, this was
  the block that the test had already read, and the assertion requires a later one. The failure printed no values, so this is not confirmed.
- **Fix:** The test also waits for a later block than the one it read, and prints both states. Its assertion is unchanged.
- Cost: None: only a test changed.
