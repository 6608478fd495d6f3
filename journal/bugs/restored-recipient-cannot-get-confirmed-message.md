# restored-recipient-cannot-get-confirmed-message

- Found by: a model tester.
- Symptom: A recipient that was restored from a backup reported a confirmed message as missing. Its sender was not told, and `resend` refused it.
- Cause: The confirmation erased the seed, and a report of a message without a seed was dropped.
- Fix: The seed stays until the retention ends. A report that acknowledges a later message than the confirmation did sets `delivery` to `missing`, and only `resend` repeats the message. Cost: a seized sender identifies the envelopes of confirmed messages for up to 8 epochs.
- Test: `conversation_logs::a_confirmed_message_that_is_reported_missing_is_repeated_only_on_request`, `conversation_logs::a_confirmation_outlasts_an_older_report_and_is_final_after_the_retention`.
- See also: `own-move-hides-missing-report`.
