# backup-of-another-validator-panics

Found by a model tester, at 949caa0. A validator aborted at each start with a backup of another validator's `state/`, because Simplex
replayed the other's votes.

The engine now removes foreign votes from the journal and keeps its certificates. An owner in `format.toml` was rejected, because earlier
backups lack it. Deleting the journal was rejected, because it may hold the only certificates from which a complete copy can resume.
Test: `the_ledger_resumes_from_a_complete_copy_that_is_restored_on_another_validator`.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
