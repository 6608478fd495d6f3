# confirmation-links-two-mailboxes

- Found by: a model tester.
- Symptom: A tip stopped confirmations from another mailbox.
- Cause: Acceptance was per contact.
- Fix: It is per endpoint.
- Test: `moves::a_message_to_another_mailbox_does_not_stop_confirmations`, which failed without the fix.
- Cost: A confirmation, and its token, per endpoint.
