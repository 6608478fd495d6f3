# restore-revives-revoked-voucher

Found by a model tester. Line numbers are those of 5404910.

- Promises: L10, L13. Low severity, a documented procedure.
- Actual: after a restore from a copy that precedes `issuer revoke`, the code draws tokens again, and `/health` is 200.
- Cause: a revocation only removes a file (issuer/src/data_directory.rs:96). The checkpoint counts only debits.

Open: no fix was attempted. Expected-to-fail test: `keeps_a_voucher_revoked_after_a_restore`.
