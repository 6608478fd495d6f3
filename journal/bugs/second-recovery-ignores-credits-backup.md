# A second recovery ignored a backup of `credits` from before the first

- **Found by:** A tester (a model), on real processes.
- **Symptom:** All validators were lost after an earlier recovery, and two operators restored their backups. `prepare-recovery` succeeded, and every balance was back at the genesis.
- **Cause:** `credits` was verified only with the newest group key, although the directory proves the earlier ones.
- **Fix:** A replaced key counts for credits whose height precedes its replacement. A recovery raises the height to its time, so credits that a thief of that key forges outrank nothing of a later key. The guide also says to back up again.
- **Cost:** If no later state or credits survive, a dishonest validator with a replaced key can choose the balances. The first recovery had the same exposure.
- **Test:** `a_second_recovery_keeps_the_balances_of_credits_from_before_the_first`.
