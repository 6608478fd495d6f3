# deleted-pending-message-blocks-confirmations

- Found by: a model tester.
- Symptom: After the deletion of a pending message that its recipient rebuilt, earlier messages stayed unconfirmed.
- Cause: Its number was freed and its id forgotten, so the checksum of its range could not be verified.
- Fix: The number of a sealed message is never freed.
- Test: `conversation_logs::a_deleted_pending_message_that_arrives_blocks_no_confirmation`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
