# Fixed: `restart-ledger` paid a transferred bond twice

- **Found by:** A model that tested release 0.4.0.
- **Symptom:** The operator had its bond, paid by the treasury, and the repeated transfer as well.
- **Cause:** The treasury paid each listed bond that the older state could not.
- **Fix:** Each bond comes from [its operator's certified total](../restart-holdings.md).
- **Cost:** See that entry.
- **Test:** `a_restart_from_any_state_keeps_each_total_and_repeats_no_grant_transfer_or_removal`.
