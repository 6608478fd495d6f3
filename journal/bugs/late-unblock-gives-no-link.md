# late-unblock-gives-no-link

- Found by: a model tester, on real processes.
- Symptom: An unblock after the erasure of the retired mailbox sent no notice.
- Cause: The erasure deleted its successor's record, and kept no key for a blocked contact.
- Fix: It keeps both for a named contact.
- Cost: One key per blocked contact outlasts the mailbox. It proves the move, and decrypts nothing.
- Test: `moves::a_contact_is_moved_at_an_unblock_after_the_erasure_of_the_retired_mailbox`.
- Open: that key is bound to the contact's link, and only the erased secret could derive another. If the link changes, `contact list` marks the contact instead. `a_blocked_contact_whose_link_changes_after_the_erasure_is_moved_at_its_unblock` is expected to fail.
