# Fixed: `restart-ledger` charged an issuer's transfer twice

- **Found by:** A model that tested release 0.4.0.
- **Symptom:** An issuer that repeated a lost transfer, as the guide said, paid 100,000 units for 50,000.
- **Cause:** The restart inferred the lost refunds from the issuer's totals, which already lacked the transfer.
- **Fix:** The certified credits have [every account's total](../restart-holdings.md) and last transfer.
- **Cost:** See that entry.
- **Test:** `a_restart_from_any_state_keeps_each_total_and_repeats_no_grant_transfer_or_removal`.
