# `relay status` shows unknown credit as 0

- **Found by:** A model tester, on real processes.
- **Symptom:** A paid relay that restarted while the validators were down showed `0 settled`.
- **Cause:** `settled_credit` and `operator_balance` had no unknown value.
- **Fix:** Both are optional, which also replaces the flag of `relay claim`.
- **Cost:** Both can be null in `/status`.
- **Test:** `relay_status_reports_no_credit_or_balance_that_it_has_not_read`.
