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

Fix: a cached directory that matches its checksum but not the network file ends the start, and the cache is created before the first record.
A separate marker file was rejected, because the states of earlier releases lack it. An issuer records the network that admitted it in its
journal. A validator already checks its share and `state/format.toml`, and a client keeps the genesis in its store.

Cost: a relay that moves to another network must remove `state/`. One whose cache is also damaged is not protected. Test:
`a_relay_and_an_issuer_refuse_the_file_of_another_network`.
