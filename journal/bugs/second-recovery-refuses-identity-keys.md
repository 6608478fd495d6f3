# A second recovery refuses identity keys

- **Found by:** A model tester, on real processes.
- **Symptom:** After one recovery and the loss of all hosts, `prepare-recovery --height 0` always failed, so the network ended.
- **Cause:** The restart block accepts only evidence of the state's own group key, and the state was that of the genesis.
- **Fix:** The state first adopts the recoveries of the verified directory, and the credits are read with that key. The restart number grows by two more steps for
  each recovery, so that it exceeds those of the lost chains.
- **Cost:** None.
- **Test:** `a_second_recovery_needs_only_identity_keys_and_the_directory`, which now also completes the recovery.
