# `restart-ledger` kept a validator from obtaining a share

- **Found by:** A model tester, at 5404910.
- **Symptom:** A validator with an old share stayed at `no key share`.
- **Cause:** It joined resharings only after it had applied the restart vote, which needs a share.
- **Fix:** [A restart starts a new chain](returning-validator-reverts-restarted-ledger.md). Resharings run independently of a request.
- **Cost:** None.
- **Test:** `a_validator_with_an_old_share_requests_a_restart_and_obtains_a_new_share`.
