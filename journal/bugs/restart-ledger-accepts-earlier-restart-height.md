# A repeated `restart-ledger` reused heights

- **Found by:** A model tester, at 5404910.
- **Symptom:** With the height of an earlier restart, the certified height went back.
- **Cause:** The command lowered the watermark, and its proposal counted as decided.
- **Fix:** [A restart starts a new chain](returning-validator-reverts-restarted-ledger.md). A height outside the chain is refused, and one that the stored blocks pass lapses.
- **Cost:** None.
- **Test:** `the_requests_of_a_minority_lapse_when_a_complete_copy_returns`.
