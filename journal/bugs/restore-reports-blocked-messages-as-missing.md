# restore-reports-blocked-messages-as-missing

- Found by: a model tester.
- Symptom: After their sender's restore, messages that a block had discarded were reported as missing.
- Cause: A fork lowered the ignored sequence number for the gaps of every branch.
- Fix: The existing ranges keep the earlier value.
- Test: `conversation_logs::the_restore_of_a_sender_reports_no_blocked_message_as_missing`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
