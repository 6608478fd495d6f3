# The issuer did not fund a lost key again

- **Found by:** A model tester, at 5404910.
- **Symptom:** After a restart, sends with tokens of that key stayed pending.
- **Cause:** The issuer's record of an escrow could only rise.
- **Fix:** The restart [keeps the key](restart-ledger-loses-saved-messages.md). The issuer lowers its record to the certified escrow, if the answer has its current checkpoint, and funds every token that it has signed.
- **Cost:** None.
- **Test:** `a_saved_message_arrives_after_a_restart_from_before_its_issuer_key` and `funds_its_signed_tokens_again_after_the_ledger_loses_their_escrow`.
