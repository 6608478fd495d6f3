# `relay status` named an operator that the ledger does not pay

- **Found by:** A model tester, on real processes.
- **Symptom:** After `operator.key` was replaced, the status had the new account with the old one's balance.
- **Cause:** The account came from the key file, and the balance from the ledger.
- **Fix:** A registered relay's status has the ledger's account, and the relay logs a warning if its key file differs.
- **Cost:** None.
- **Test:** `status_names_the_registered_operator_after_the_key_file_is_replaced`.
