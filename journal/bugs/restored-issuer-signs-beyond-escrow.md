# restored-issuer-signs-beyond-escrow

Found by a model tester.

- Symptom: an issuer that was restored from before a top-up signed 384 tokens against escrow for 236.
- Cause: recovered debits were capped at the backup's escrow, and the ledger's escrow was read afterwards.
- Fix: they count against all escrow and keys until the ledger shows the run's own checkpoint, and no key is funded before that.
- Cost: version 4 of `vouchers/accounts`. The first top-up after a restore waits for one more block.
- Test: `counts_recovered_debits_against_escrow_that_its_backup_lacks`.
