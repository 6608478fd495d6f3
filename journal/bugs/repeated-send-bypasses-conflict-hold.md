# repeated-send-bypasses-conflict-hold

- Found by: a model tester, on real processes.
- Symptom: Two repeats of a `send` or `resend` saved a message for a thief although it was waiting for the end of a `conflict`.
- Cause: The first withdrew it as failed, and the second queued it as a new message.
- Fix: It stays in the outbox.
- Cost: Such a repeat is `pending` with that reason, and no longer an error.
- Test: `moves::a_repeated_resend_leaves_a_message_waiting_for_the_end_of_a_conflict`.
