# confirmation-is-postponed-by-each-poll

- Found by: a model tester.
- Symptom: A recipient whose every poll found a `--confirm` message never confirmed any.
- Cause: Each request replaced the overdue confirmation by one with a new delay.
- Fix: One overdue confirmation stays in the outbox beside the new one.
- Test: `conversation_logs::a_new_request_does_not_postpone_an_overdue_confirmation`.
- Cost: A token for the additional confirmation.
