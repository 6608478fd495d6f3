# restored-identity-logs-no-events

- Found by: a model tester, on real processes.
- Symptom: After `restore` and `receive`, a daemon's subscription from cursor 0 lacked the received messages, without an `overflow`.
- Cause: A backup did not record that the event log was open.
- Fix: It does, and a restore opens the log at cursor 0. Backups of earlier releases lack that record. Cost: none.
- Test: `store::a_restored_identity_logs_events_from_cursor_0_if_its_log_was_open`.
