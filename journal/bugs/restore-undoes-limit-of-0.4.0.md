# Open: a restore undoes a limit that 0.4.0 has set

- **Found by:** A tester (a model), on real processes.
- **Reproduction:** Under 0.4.0, create a voucher of 1,000 tokens, back the issuer up, and run `issuer limit ID --daily-tokens 20`. Upgrade every node, and draw 20 tokens. Stop the issuer, restore the backup and start it. The voucher has no allowance, and pays for a message of 60 tokens. If `limit` runs after the upgrade, the allowance returns.
- **Cause:** A voucher's file of 0.4.0 has no `changed_at`, so `read_revision` in `vouchers.rs` returns `None` and the debit log lacks its terms. `refill` and `expire` take the same path.
- **Fix:** None yet. Neither file has a time that orders it. Stamping the files at the upgrade would also stamp a restored backup, whose older terms would then replace the newer ones. A revision with the least possible time could work, but would replace the terms of a newer backup after an older one has run.
- **Workaround:** After the restore, repeat each change that `issuer vouchers` does not show.
- **Test:** `a_restore_keeps_an_allowance_that_release_0_4_0_has_set`, expected to fail.
