# restore-revives-revoked-voucher

Found by a model tester. Line numbers are those of 5404910.

- Promises: L10, L13. Low severity, a documented procedure.
- Actual: after a restore from a copy that precedes `issuer revoke`, the code draws tokens again, and `/health` is 200.
- Cause: a revocation only removes a file (issuer/src/data_directory.rs:96). The checkpoint counts only debits.

Fix: a revocation debits what the voucher has left, so the checkpoint covers it. After a restore those tokens are withheld and reported like
any lost debit, until the sponsor revokes the code again and writes them off. `issuer revoke` publishes the checkpoint itself if the issuer
is stopped.

Cost: until then they are withheld from every voucher. A write-off without the repeated revocation revives the code. Test:
`keeps_a_voucher_revoked_after_a_restore`.

A second tester showed that the debit, which is at most 2^44, left a larger voucher usable beside the newest accounts. They now also list the revoked ids.
Test: `keeps_an_unlimited_voucher_revoked_when_its_file_is_restored`.

With old accounts such a voucher still drew tokens, because its quota exceeded the lost count. The withholding now also counts a quota as at most 2^44.
Cost: such a loss stops every voucher, including other unlimited ones, until the write-off. Test: `keeps_an_unlimited_voucher_revoked_after_a_restore`.
