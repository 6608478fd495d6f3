# A restart of the ledger lost saved messages

- **Found by:** A model tester, at 5404910.
- **Symptom:** A message whose issuer key was in the lost blocks never arrived. Nor did many at relays that had joined in those blocks (`restart-ledger-loses-messages-at-new-relays`).
- **Cause:** Keys, indexes, classes and salts were undone with the blocks, although stored fragments depend on them.
- **Fix:** The new chain's first block imports the newest certified directory. Each validator asks relays and reads `network.directory`, and refuses a block with an older version. Bonds and escrows move from existing balances, so the supply is constant.
- **Cost:** Validators and issuers rewrite `network.directory` at each change of relays or keys. The directory must fit a block of 4 MiB. A directory has no escrow per key, so an expired key gets an estimate.
- **Test:** `a_restart_from_any_backup_keeps_placements_keys_and_supply_and_repeats_no_number` (32 seeds), and the end-to-end `a_saved_message_arrives_after_a_restart_from_before_its_issuer_key`.

Publishing the keys again from the issuer is not enough: it erases a key while messages with its tokens are still stored.
