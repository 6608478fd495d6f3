# contact-is-moved-to-unrecovered-mailbox

- Found by: a model reviewer, and confirmed on the scripted network.
- Symptom: After `recover --mailbox`, a move, a retirement or an unblock gave a contact a route to a mailbox that the thief still read.
- Cause: Nothing recorded which mailboxes a recovery had omitted. `is_restored` does not say that a device was lost.
- Fix: A recovery marks them. No contact is moved to one, and as the successor of a later recovery it gets new keys.
- Test: `recovery::no_contact_is_moved_to_a_mailbox_that_a_recovery_has_omitted`, which failed without the fix.
- Cost: A store that was not restored cannot tell which mailboxes the thief has, and marks all the others.
