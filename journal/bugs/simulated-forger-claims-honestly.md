# simulated-forger-claims-honestly

- Found by: the simulator, seed 11117 at 4df0ece, as `invalid_credit`.
- Cause: The simulator's dishonest store added its forgeries only after a successful flush. After a failed fsync, the relay claimed its three real receipts, and the ledger was right to pay them.
- Fix: The store forges then too. The checker is unchanged.
- Cost: None: only the simulator changed.
- Test: `reservations_and_a_forgers_failed_flush_cause_no_violation`.
