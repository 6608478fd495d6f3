# issuer-never-recovers-from-lost-token-keys

Found by a model tester. Line numbers are those of 5404910.

- Promises: L11, docs/issuer.md (Files). Medium severity, a documented fault.
- Trigger: the issuer starts without the directory `token-keys/`.
- Expected: issuance resumes with the first epoch whose key was not yet published.
- Actual: it never creates another key. Every `init` fails with "the issuer key is unknown", and `/health` is 200.
- Runs: 3 of 3. The control (an empty directory) holds.
- Cause: only `init_issuer` creates the directory, and issuer/src/data_directory.rs:71 needs it. The error also leaves
  issuer/src/escrow.rs:101 before the checkpoint and any address change are submitted.

Key creation now creates the directory. It has no cost. Test: `publishes_new_keys_after_losing_the_token_key_directory`,
which was not run without the fix.
