# One returning validator reverted a restarted ledger

- **Found by:** A model tester, at 5404910.
- **Symptom:** Three restarted validators downloaded the fourth's old snapshot, and a certified grant vanished.
- **Cause:** A restart was a vote inside the damaged chain, so the lost history's certificates stayed valid.
- **Fix:** `restart-ledger` records a request, and no longer lowers the watermark. A validator at that height abstains, and offers its state. When a quorum offers one state, each durably commits to it and signs it as a handover, which gives a new chain id. Handovers are ordered by restart count and then by term, so absent validators follow. Snapshot certificates cover the chain id.
- **Cost:** Version 2 of `handover` and `watermark`, a `restart` file, and a new protocol between validators.
- **Test:** `a_quorum_restarts_from_any_backup_and_a_returning_validator_follows` (4 seeds with two restarts each), and `a_validator_that_alone_committed_to_a_restart_votes_again_once_the_others_continue`.

Rejected on paper:

- Ordering handovers by `restarted_at`. The handover must be equal at all validators, so it cannot contain a time.
- A restart count in the snapshot. A replayed last block of a term would give another handover than the one that 0.2.0 certified.
- Signing without a commitment. Two signers could crash and resume the old chain, and the third would later revert them with the certificate.

`restart-ledger` with another height discards a commitment. If one validator already holds the first certificate, it stays alone on that chain until its
`handover` and `state/` are deleted. No test covers that sequence.
