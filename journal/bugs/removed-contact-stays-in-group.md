# removed-contact-stays-in-group

- Found by: a model tester.
- Symptom: An administrator removed or replaced a contact while a message of it was waiting. It stayed a member, and read the group.
- Cause: The removal was inferred from the contact's absence, but only after the next fetch, which had recreated it as a stranger. A block that was lifted before a poll had the same fault.
- Fix: `contact remove`, `contact add` and `contact block` end the membership in their own transaction.
- Cost: each of them reads the contacts of all members.
- Test: `group_delivery::a_contact_that_the_administrator_removes_replaces_or_blocks_is_no_member_whatever_follows`.
