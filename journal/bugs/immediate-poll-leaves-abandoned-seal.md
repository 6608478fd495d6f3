# immediate-poll-leaves-abandoned-seal

- Found by: `promise-check check-gap` on network namespaces, for 1 of 64 recipients at 4df0ece (K28).
- Symptom: Two relays kept one fragment each of three abandoned seals, whose messages were delivered.
- Cause: The recipient's store shows that it never saw them. A poll leaves out up to k − 1 relays that have just met the client in another role, and closes the address without them. With `--no-wait`, no deferred visit follows.
- Wrong guesses: that the tombstones waited for a third visit, and that the client's seed mattered. The first tests passed because they tried too few lengths of the absence.
- Open. Asking those two relays at once would let them link two addresses, and a device that uses `--no-wait` makes no later visit. The fragments cannot be decoded.
- A full poll omits up to k − 1 deferred relays too, if they hide no message. `a_catch_up_deletes_an_abandoned_seal_at_any_two_relays` passes by its placement: a model found that it fails for four of six other network ids at 3487cfb9. Only a deletion by the sender would reach such relays, and that was not built.
- Attempt: An explicit poll asked every member of a past epoch. The test passed, but the relays that are left out are first of all the client's own guards, which then see both its IP address and a mailbox address. It was not kept.
- Cost: None.
- Test: `an_immediate_catch_up_deletes_an_abandoned_seal_at_any_two_relays`, expected to fail.
