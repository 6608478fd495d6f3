# issuer-healthy-without-current-key

Found by a model tester. Line numbers are those of 5404910.

- Promises: O11, L13. Medium severity, a documented procedure.
- Trigger: the issuer's data directory is restored from a copy of the previous epoch, such as a nightly backup.
- Expected: in the next epoch it signs, or `/health` is 503.
- Actual: it refuses every request in that epoch, sends without tokens stay `pending`, and `/health` is 200 `ok`. "Restoring from a
  copy" does not mention this outage, which starts only at the rollover after the restore.
- Runs: 3 of 3. The control (a current copy) holds.
- Cause: issuer/src/service.rs:95 records no published key whose private half is absent, so issuer/src/monitor.rs:91 checks an older
  key. Clients ask only for the newest (client/src/tokens/redemption.rs, `select_key`), although the older keys have escrow.

Fix: `/health` checks the private half of the key that clients select, and the issuer no longer tries to publish a second key for that
epoch. The outage itself stays. A client that fell back to an older key on the issuer's word would let the issuer mark that client's tokens.

Test: `is_unhealthy_without_the_private_half_of_the_current_key`.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
