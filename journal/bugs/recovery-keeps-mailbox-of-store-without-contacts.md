# recovery-keeps-mailbox-of-store-without-contacts

- Found by: a model tester, by reading, and confirmed on a local network with a copy of a data directory.
- Symptom: On a store with neither a contact nor a code, `recover` printed *Recovered* and revoked nothing that a copy had. The copy read the messages to the old link and to the new one.
- Cause: Such a store was taken for the one that `recover --network` creates, whose mailbox is kept.
- Fix: Only the client that has created the store keeps its mailbox.
- Test: `recovery::a_recovery_locks_out_the_copy_of_a_store_without_a_contact_or_a_code`.
- Cost: A `recover --network` that is repeated before any key has changed also retires its unused mailbox, and pays for two more entries.
