# one-participant-chooses-restart-number

Found by a model that reviewed the code.

- Symptom: one participant of a recovery could offer the restart number 2^64 - 1, after which no restart or recovery could
  supersede the chain. Its watermark also disabled the others' check that the old ledger had not continued.
- Cause: both used the maximum of unverified offers, and the arithmetic saturated or wrapped.
- Fix: the number is that of the kept state plus 64 times the time in milliseconds, which exceeds 64 lost restarts. Each validator
  compares only its own watermark, and aborts if the number does not exceed it. The arithmetic is checked.
- Cost: a ledger can be recovered about 150,000 times.
- Test: `a_participant_with_the_greatest_restart_number_can_only_abort_a_recovery`.
