# upgrade-misorders-waiting-messages

- Found by: a model tester.
- Symptom: Messages from before and after the upgrade were listed in the order of their arrival. `upgrade-prints-new-message-first` is the same bug.
- Cause: Version 1 messages had a stream of their own.
- Fix: They have the sequence number 0 in the stream of their conversation.
- Test: `conversation_logs::version_1_messages_precede_numbered_ones`, `a_version_2_log_is_ordered_and_split_like_a_new_one`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
