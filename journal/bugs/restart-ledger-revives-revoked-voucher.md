# After `restart-ledger`, a restored issuer revived revoked and spent vouchers

- **Found by:** A model tester, on real processes.
- **Symptom:** The validators lost `state/`, and the issuer was restored from an old copy. Both vouchers drew tokens, and `/health` was 200.
- **Cause:** The restart left the issuer's checkpoint as it was in the old state.
- **Fix:** The certified credits already had each checkpoint in their summary. A validator now also saves them when a checkpoint changes, and the restart block adopts it.
  No released version has restart blocks, so their stored blocks replay as before.
- **Cost:** Each validator rewrites `credits` once per checkpoint, which is every 30 s for each issuer. A restart without any `credits` file still undoes checkpoints.
- **Tests:** `a_restart_keeps_the_newest_checkpoint_of_an_issuer`. `a_restart_without_credits_keeps_the_checkpoint_of_an_issuer` is expected to fail.
