# A validator that missed a restart of 0.2.0 undid it after the upgrade

- **Found by:** A model tester, on real processes.
- **Symptom:** The returning validator exited at every start. If it had a snapshot, the others adopted it, and lost certified blocks.
- **Cause:** A restart of 0.2.0 continues on the lost history's chain, so the certificates of both histories were valid until the next resharing.
- **Fix:** The first block with the current rules ends such a chain. Its handover has restart number 1, so a returning validator follows it like any other restart.
- **Rejected:** A resharing at the upgrade needs the absent validator.
- **Cost:** One change of chain, which pauses the ledger for seconds.
- **Test:** `a_validator_with_the_lost_history_follows_a_restart_of_an_earlier_release`.
- **Limit:** Until that block, the chain has the bug of 0.2.0. The changelog says to start such a validator last.
