# own-move-hides-missing-report

- Found by: a model developer.
- Symptom: A message from before its sender's move stayed `confirmed` when a restored recipient reported it as missing.
- Cause: Such messages were exempt, because a recipient that takes the new mailbox for a new link or a stranger reports the same gap.
- Fix: The exemption is deleted. A recipient acknowledges the end of a conversation's first gap if any log at the same local mailbox has it, as it already did for deleted logs. Cost: a message that reports such a gap reads all contacts.
- Test: `conversation_logs::a_sender_is_told_of_a_missing_confirmed_message_from_before_its_own_move`, and for the converse `a_recipient_that_takes_a_move_for_a_new_link_or_a_stranger_revokes_no_confirmation`.
