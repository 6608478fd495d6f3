# recovery-invalidates-relays-revocation-files

Found by a model tester.

- Symptom: after a recovery of the ledger, restarted relays discarded their revocation log, and a message reached a revoked phone
  while the validators were down.
- Cause: the saved certificate had the replaced group key, and a new certificate of equal entries is never saved.
- Fix: the entries are then checked against the certificate of the node's directory. Saving the new certificate instead would not
  repair existing files.
- Cost: none. A relay that crashes between saving the directory and the log of the first revocation after a recovery downloads the
  log again.
- Test: `a_revocation_file_from_before_a_recovery_stays_valid_unless_it_is_damaged`.
