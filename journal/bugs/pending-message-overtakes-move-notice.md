# pending-message-overtakes-move-notice

- Found by: a model developer, in a recorded history.
- Symptom: A following client printed a message that was pending at its sender's move under a stranger's name.
- Cause: It left from the new mailbox and arrived before the notice. It has no move count, so its proof moves nobody.
- Fix: It counts as a message from the mailbox that its proof leaves, and loses the name like one if another party has moved first.
- Test: `conversation_logs::a_message_that_was_pending_at_a_move_has_its_senders_name_before_the_notice_arrives`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
