# mailbox-move-sends-outbox-to-lost-phone

- Found by: a model tester, on real processes.
- Symptom: `mailbox move` and `mailbox retire` sent a pending message to a contact's lost phone although the notice of its move was waiting.
- Cause: They retried the whole outbox without a poll.
- Fix: They send only notices.
- Cost: Other pending messages wait for the next `receive`.
- Test: the end-to-end test `mailbox_commands_leave_pending_messages_to_a_poll_and_report_a_new_default`.
