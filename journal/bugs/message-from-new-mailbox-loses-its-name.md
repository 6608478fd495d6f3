# message-from-new-mailbox-loses-its-name

- Found by: a model developer's property test, `convergence`. Not reproduced on real processes.
- Symptom: A message from a contact's new mailbox that was opened before the notice stayed with a stranger, for example if it had the number of a deleted pending message.
- Cause: It was recorded as the former mailbox's, and the notice did not vouch for it.
- Fix: The record keeps both mailboxes. Once the contact has had the new one, the message counts as that mailbox's.
- Cost: One byte per recent message, and 64 more for one that overtakes a notice.
- Test: `contact_changes::a_message_from_the_new_mailbox_keeps_its_name_with_the_number_of_a_withdrawn_one`, which failed without the fix.
