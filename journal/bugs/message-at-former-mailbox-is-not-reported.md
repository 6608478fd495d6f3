# message-at-former-mailbox-is-not-reported

- Found by: a model tester.
- Symptom: A message that was saved at a mailbox that its contact had left stays `unconfirmed`.
- Cause: A key change does not review sent messages.
- Fix: Open, not attempted.
- Test: `moves::reports_a_message_that_was_saved_at_a_mailbox_that_its_contact_has_left` is expected to fail.
