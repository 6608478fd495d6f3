# A restart after the upgrade undid a removal that 0.2.0 had made

- **Found by:** A model tester, on real processes.
- **Symptom:** The operator of an ejected relay lost its pay and its returned bond, and the relay became active again.
- **Cause:** The [credits](restart-ledger-loses-payments.md) cannot list a relay that 0.2.0 removed, because its state keeps only the id.
- **Fix:** If an earlier release removed a relay on the current chain, the first block with the current rules ends that chain. No restart precedes its handover.
- **Cost:** One change of chain, which pauses the ledger for seconds and supersedes earlier backups.
- **Test:** `a_restart_cannot_precede_the_removal_of_a_relay_by_an_earlier_release`.
