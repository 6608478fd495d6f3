# Stranding reports used up a relay's address changes

- **Found by:** A model tester, by reading. A model developer reproduced it on the ledger's state machine.
- **Symptom:** After two reports a relay could not change its address for an epoch, so a move unlisted it. After two moves it could report nothing.
- **Cause:** Both had one limit.
- **Fix:** Each has a limit of two per epoch.
- **Cost:** A relay's entry can be in four directory updates per epoch instead of two.
- **Test:** `limits_stranding_reports_and_address_changes_independently`, for every order of six actions.
