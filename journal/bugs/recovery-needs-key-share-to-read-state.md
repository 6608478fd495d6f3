# Fixed: a recovery needed a key share to read `state/`

- **Found by:** A model that tested release 0.4.0.
- **Symptom:** With one survivor without its share, `prepare-recovery` always failed. With two, it dropped every block of the term.
- **Cause:** Only the consensus engine replayed blocks, and it needs a share.
- **Fix:** `replay_stored_blocks` reads the snapshot and the finalized blocks without one.
- **Cost:** None. Still open: such a survivor cannot fetch blocks that it lacks, so if it is behind, it needs a copy of the other's `state/`, whose certificates it does not verify.
- **Test:** `survivors_without_key_shares_keep_every_block`.
