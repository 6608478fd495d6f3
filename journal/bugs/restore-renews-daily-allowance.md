# A restored issuer granted the day's allowance again

- **Found by:** A model, in the manual of 0.4.0.
- **Symptom:** A voucher that had drawn its allowance drew a second one after any restore on that day.
- **Cause:** The debit log had the spent count, but not the count at which the allowance had started. The recovered debits then looked like those of earlier days.
- **Fix:** Each entry has the allowance's epoch and start. A later epoch wins, and within one the earlier start.
- **Cost:** A record has 400 bytes instead of 352, so 16 MiB cover 167,000 vouchers instead of 190,000.
- **Test:** `a_restore_does_not_renew_the_days_allowance`.
