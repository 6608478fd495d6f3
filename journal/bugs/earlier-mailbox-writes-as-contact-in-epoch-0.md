# earlier-mailbox-writes-as-contact-in-epoch-0

- Found by: a model, by reading the code.
- Symptom: In a network's first epoch, the thief of a mailbox that had moved to a link that the user added could fill a gap of that conversation under the contact's name.
- Cause: The departure from such a mailbox had `Epoch(0)` to mean that no message precedes it, but that is a real epoch.
- Fix: The departure has the flag `precedes_added_link`. Cost: one byte per departure and proof, in an unreleased format.
- Test: `moves::a_mailbox_before_an_added_link_does_not_write_under_its_name_in_epoch_0`.
