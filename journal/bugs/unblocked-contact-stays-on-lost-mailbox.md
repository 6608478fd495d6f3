# unblocked-contact-stays-on-lost-mailbox

- Found by: a model tester, on real processes.
- Symptom: A contact that was blocked during `mailbox retire --move-to` and unblocked afterwards kept writing to the lost phone, with equal safety numbers.
- Cause: The retirement skipped it and stored no successor.
- Fix: The successor is stored, and the unblock moves a named contact. Cost: such a contact learns the new link at its unblock.
- Test: `moves::a_contact_that_was_blocked_during_a_retirement_is_moved_at_its_unblock`.
