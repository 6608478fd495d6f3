# `ledger directory` saved a stale version

- **Found by:** A model tester, at 5404910.
- **Symptom:** While a replaced validator ran, a quarter of the calls saved its last version.
- **Cause:** The command took the first answer.
- **Fix:** It reads the current version from certified state, and asks validators until it has that. Without certified state it saves the newest answer of all, with a warning.
- **Cost:** One more query, which takes 30 s while the ledger is stopped.
- **Test:** An assertion in `every_founder_is_replaced_and_nodes_that_were_offline_follow`.
