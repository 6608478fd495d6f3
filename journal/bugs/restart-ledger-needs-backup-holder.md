# A restart needed the vote journal of the backup

- **Found by:** A model tester, at 5404910.
- **Symptom:** A quorum without the backup's holder did not resume. Nor did one with a copy of a running validator (`online-state-backup-cannot-be-restored`).
- **Cause:** The restart vote had to be ordered by the old chain, whose view only an intact journal had.
- **Fix:** [A restart starts a new chain](returning-validator-reverts-restarted-ledger.md). Reports also carry the last finalization of an applied block, because a journal may name blocks that its archive lacks. That alone left the holder one block ahead, so a stored block is applied only below a stored finalization.
- **Cost:** None.
- **Test:** `a_quorum_restarts_from_any_backup_and_a_returning_validator_follows` covers the holder. `a_bare_quorum_restarts_from_a_copy_whose_blocks_are_newer_than_its_other_files` covers the copy.
