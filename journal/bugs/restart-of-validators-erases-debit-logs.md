# A restored issuer withheld tokens from every voucher after a restart of all validators

- **Found by:** A model, in the manual of 0.4.0.
- **Symptom:** After an upgrade or a crash of all validators, an issuer that was restored from a backup reported `lost_debit_count`. It refused that many tokens to every voucher until `write-off`, which lets spent vouchers pay again.
- **Cause:** The validators kept the debit log only in memory.
- **Fix:** Each stores it in `debit-logs/`. The write follows the acknowledgement and is not synchronized, so no disk delays a token.
- **Rejected:** Signing only after a quorum has synchronized the debit. It would also cover a restore during the validators' outage, but ends the promise that issuance continues without them. During an outage the cost is therefore unchanged: no tokens are refused, and a restore can grant that outage's debits again, up to the reserve.
- **Cost:** Five SQLite transactions a second and about 20 MB per issuer at each validator.
- **Test:** `withholds_nothing_after_a_restore_that_follows_a_crash_of_every_validator`. The tests of lost debits now delete that directory too.
