# daemon-backup-accepts-wrong-passphrase

- Found by: a model tester.
- Symptom: The daemon's `backup` accepted a mistyped passphrase, and the identity's could not restore the result.
- Cause: Unlike the command, the method did not check its parameter.
- Fix: It verifies the passphrase. Cost: one more key derivation, and a caller can no longer choose a separate passphrase.
- Test: `daemon::refuses_a_backup_under_another_passphrase`, which failed without the fix.
