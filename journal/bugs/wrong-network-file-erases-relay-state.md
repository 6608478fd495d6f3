# wrong-network-file-erases-relay-state

Found by a model tester. Line numbers are those of 5404910.

- Promises: O8, L7, and the operator's page on a lost `network.toml` ("copy them again"). Medium severity, an operator's mistake.
- Trigger: a relay runs for 5 s with the `network.toml` of another running network, such as a test network, that is 9 or more epochs further.
- Expected: it refuses to start, as a validator does. Actual: it erases every fragment, tombstone and receipt. With the right file again,
  peers repair the fragments, but the receipts are gone.
- Cause: `state/` is not bound to a network. relay/src/membership/directory_sync.rs:33 ignores a foreign cached directory. Expiry
  (replication/maintenance.rs) and `remove_settled_receipts` (claims/worker.rs) then use the other calendar.
- From the code only: it also closes that calendar's epochs durably (store/slot_store.rs:82), so it will refuse their puts in its own network.
  An issuer's `remove_expired_keys` has the same mistake.

Open: no fix was attempted. It has no test yet.
