# Fixed: a restore undid a revocation that had debited nothing

- **Found by:** A tester (a model), on real processes.
- **Symptom:** An issuer had 2,000 vouchers with an account. Eight got `limit --tokens 0` and `revoke`, and an earlier backup was restored 45 s later. They drew tokens again, and `/health` was 200.
- **Cause:** `read_log` stopped at the first page at which the number of debits matched. These revocations did not change that number, and a page covers only about 780 vouchers.
- **Fix:** Each record also has the number and the checksum of the revoked vouchers. The reading continues until the issuer's own match those of the record with the most revocations.
- **Cost:** A record has 352 bytes instead of 336, and sums the revoked ids. An issuer that has a revocation which a validator's log lacks reads that whole log at its start: up to 256 pages.
- **Test:** `recovers_revocations_without_a_debit_that_precede_the_newest_page`.
