# move-notice-goes-to-retired-mailbox

- Found by: a model tester.
- Symptom: After crossed moves a contact kept writing to the lost phone.
- Cause: The notice was saved at a mailbox that the contact had retired, and was repeated only with a later message.
- Fix: A contact's move queues the unacknowledged notices again, after the usual reaction delay. Cost: one token each. A move that a thief forged gets them too, as it would any reply.
- Test: `moves::repeats_a_notice_that_was_saved_at_a_mailbox_that_its_contact_has_left`.
