# A validator that lost one file of blocks stayed "catching up"

- **Found by:** A model's lead. A model developer reproduced it on real processes, by removing one file or directory of a validator in each of 87 runs.
- **Symptom:** Without one file of `blocks-keys` or `blocks-values`, the validator waited for the others' next snapshot. If they needed its vote, the ledger
  stopped for good. Without all of `blocks-keys` or `finalizations-keys`, it exited at every start. It recovered from each other loss.
- **Cause:** The archive fetches no block at or below its processed height. A start lowered that height to the last stored block, and so overlooked a gap. The
  archive's metadata was reset only if its keys existed.
- **Fix:** A start lowers the height to the end of the blocks that follow the snapshot without a gap. An archive's values also identify its metadata.
- **Cost:** A start with pruned blocks reads the snapshot twice.
- **Test:** `a_bare_quorum_resumes_after_one_validator_has_lost_a_file_of_blocks`.
