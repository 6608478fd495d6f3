# backup-from-outage-reports-false-loss

Found by a model tester.

- Symptom: a backup with all 32 debits reported 32 lost ones, and an unused voucher was refused.
- Cause: for a checkpoint of an unknown run, all unconfirmed runs counted as later ones, although those of a backup are earlier.
- Fix: a run's id has its start time, which increases within one journal and orders the runs. See [the
  decision](../issuer-catch-up.md).
- Cost: a restored issuer whose clock is behind, and that signs and restarts before it reaches the ledger, can overlook as many
  lost debits as it signed then. The same holds for a checkpoint of 0.4.0.
- Test: `compares_a_checkpoint_only_with_the_debits_of_its_own_and_earlier_runs`, whose last case expected the wrong count.
