# restored-issuer-asks-only-former-validators

Found by a model tester.

- Symptom: after every validator had been replaced, a restored issuer recovered 0 of 20 debits.
- Cause: the log was read once, from the committee of the backup's directory.
- Fix: each validator's log is read once per run, as soon as it is known or reachable, and the committee that a call to the ledger
  has found is read before the first signature.
- Cost: none without validators, beyond up to 3 s for a silent member of a newly found committee.
- Test: `a_restored_issuer_recovers_its_debits_from_validators_that_its_backup_does_not_list`,
  `recovers_the_debits_of_a_validator_that_was_unreachable_at_the_start`.
