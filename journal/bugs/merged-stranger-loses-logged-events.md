# merged-stranger-loses-logged-events

- Found by: a model tester, on real processes.
- Symptom: After `contact add` gave a stranger an existing name, a replay of the event log lacked its `missing` event.
- Cause: A merge ended like a removal, which erases the contact's events.
- Fix: A merge first gives them to the remaining contact. Cost: one more scan of the log per merge.
- Test: `conversation_logs::the_event_log_keeps_the_missing_messages_of_a_merged_stranger`.
