# restarted-validators-refuse-debit-log

Found by a model tester.

- Symptom: with two validators down and two restarted, a restored issuer that is not in the genesis recovered 0 of 20 debits.
- Cause: until it certified a block, a restarted validator knew only the issuers of the genesis.
- Fix: it also accepts the issuers of its replayed state.
- Cost: none.
- Test: `a_validator_that_restarts_without_a_quorum_stores_the_debit_log_of_an_admitted_issuer`.
