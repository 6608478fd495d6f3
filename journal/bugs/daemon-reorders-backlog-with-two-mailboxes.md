# daemon-reorders-backlog-with-two-mailboxes

- Found by: a model tester.
- Symptom: A daemon announced a backlog out of order if a message arrived in another mailbox meanwhile.
- Cause: Any delivery added the withheld ones of every mailbox to the event log.
- Fix: Only the deliveries that are emitted are logged.
- Test: `conversation_logs::a_delivery_to_another_mailbox_does_not_release_a_backlog_to_the_event_log`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
