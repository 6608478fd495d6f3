# revocation-without-quorum-is-undone-by-restore

Found by a model tester.

- Symptom: a voucher that was revoked while two of four validators ran drew tokens again after a restore.
- Cause: a revocation entered the debit log only after a successful query of the ledger, and the command did not wait for it.
- Fix: a task sends pending revocations to the debit log, with or without a ledger. The command waits until more than a third of
  the validators have stored it, and warns otherwise.
- Cost: `issuer revoke` takes up to a second on a running issuer. It takes 5 s and warns without validators, or if the issuer has
  started without a quorum.
- Test: `keeps_vouchers_revoked_after_a_restore_although_the_ledger_had_no_quorum`.
