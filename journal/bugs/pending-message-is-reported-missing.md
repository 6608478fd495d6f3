# pending-message-is-reported-missing

- Found by: a model developer's check of a recorded history with faults, seed 826.
- Symptom: A long message waited eight epochs for tokens. Its recipient reported it as `missing`, although later headers said that it was pending. It then arrived.
- Cause: A gap without a statement of its save became due when the message after it expired, whatever newer headers said.
- Fix: A header that shows a gap's only message as pending postpones the gap to its own expiry.
- Cost: If that message is then saved and lost, and its sender writes nothing more, the report comes when that header expires.
- Test: `conversation_logs::a_message_is_not_missing_while_its_sender_states_that_it_is_pending`, which failed without the fix.
- Open, with the expected-to-fail test `two_messages_that_stay_pending_beyond_the_retention_are_not_missing`: a header identifies only the oldest pending message. Any other, and that of a silent sender, cannot be told from a lost one, which must be reported.
