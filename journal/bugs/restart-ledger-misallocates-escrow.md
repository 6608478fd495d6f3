# restart-ledger-misallocates-escrow

- **Found by:** A model tester, in 3 of 3 runs.
- **Symptom:** After a restart, an unused key held 3,425 units instead of 320. The issuer's balance was 0, and 187 signed tokens had no escrow.
- **Cause:** The restart block divided all lost escrow among the missing keys, including the top-ups of other keys. The issuer then paid those again.
- **Fix:** An unexpired key is imported with one token's escrow, and its issuer restores the exact amount, before any reserve. Only an expired key,
  or a suspended issuer's, gets an estimate: the mean of all keys that the lost blocks can have funded.
- **Cost:** A key's receipts earn almost nothing if its issuer stays down from the restart until that key expires. An estimate can be wrong.
- **Tests:** `a_restart_gives_no_unexpired_key_the_lost_escrow_of_another` and `funds_signed_tokens_before_any_reserve`.
