# Failures that are open without a test

Models found each of these. None has a fix, so none has a cost.

- Simulator: [The failing seeds](../../docs/simulation.md) at 9d554b0 were not replayed. `unrepaired` resembles the known limits of repair. `unsaved` may come from
  [the outbox's hold](outbox-overtakes-unfetched-notice.md) or from the stored index assignments. It is unknown whether a `lost` message is late or gone.
  At 4df0ece, seeds 350 to 4,349 had one `unrepaired` and one [`lost`](lossy-poll-outlasts-two-rollbacks.md), so `unsaved` and `late_deletion` may be regressions.
- At f8d6914, seed 20072 has `lost` after three of four indexes were destroyed within 18 s, which exceeds n − k. Seed 20003 has `unrepaired`.
  Seeds 20001 and 20290 have `unpaid_claim` by about one bond. The unconfirmed guess is that the simulator reads balances before relays.
- Lost phone: Bob makes a backup, Alice moves and queues a message, and Bob restores and retires his mailbox while three holders of the notice are paused.
  At a4cd057, Alice's `receive` exits with 3, and the lost phone reads her message. The likely cause is that `outbox/hold.rs` checks no mailbox before the acknowledged one.
- An issuer with a fast clock warns that the ledger has stopped.
- `a_shared_receive_guard_pairs_correspondents_no_better_than_chance` observes send and receive guards together. One run without the send guards found nothing above chance.
- `every_founder_is_replaced_across_settlements_and_the_expiry_of_tokens` failed once on an overloaded machine with "no token key for epoch 10".
  The guess is that `localnet` reported `ready` just before the last founding key expired.
