# A restart reused a directory version

- **Found by:** A model tester, at 5404910.
- **Symptom:** The group key signed two directories with version 1.
- **Cause:** Blocks before the deciding vote kept the old numbering.
- **Fix:** [A restart starts a new chain](returning-validator-reverts-restarted-ledger.md). Its first block makes the jump.
- **Cost:** None.
- **Test:** `a_restart_from_any_backup_keeps_placements_keys_and_supply_and_repeats_no_number` (32 seeds).
