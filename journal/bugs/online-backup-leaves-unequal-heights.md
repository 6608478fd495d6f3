# A copy of a running validator left a bare quorum at unequal heights

- **Found by:** A model tester, on real processes.
- **Symptom:** The holder of the copy stayed below the validators that it had restored, so `restart-ledger` had no quorum. In other runs, one of those stayed at height 0.
- **Cause:** The copy's processed height exceeded its blocks, so the archive never stored the missing ones. And a validator that had learned of a finalization without
  a block asked for no further report, although the holder had answered before its replay.
- **Fix:** Each start lowers the processed height to the last stored block. A validator with lost blocks asks again whenever it makes no progress.
- **Cost:** The first depends on a storage key of the pinned commonware version. The second sends up to five requests a second to each peer meanwhile.
- **Tests:** `a_bare_quorum_restarts_from_a_copy_whose_blocks_are_older_than_its_other_files`, `validators_follow_a_slowly_replayed_copy_whose_votes_are_newer_than_its_blocks`.
