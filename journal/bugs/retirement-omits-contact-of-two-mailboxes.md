# retirement-omits-contact-of-two-mailboxes

- Found by: a model tester.
- Symptom: A contact kept writing to the lost phone.
- Cause: A contact had one local mailbox.
- Fix: Each conversation has an endpoint, and retirement visits each.
- Test: `moves::a_retirement_notifies_a_contact_that_last_wrote_to_another_mailbox`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
