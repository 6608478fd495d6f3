# resend-reveals-other-mailbox

- Found by: a model tester.
- Symptom: A failed message of `default` was resent from an anonymous tip line, after the contact had written there.
- Cause: `resend` used the current endpoint for replies.
- Fix: Each sent message records its mailbox, and is resent only from the endpoint of that mailbox. The migration looks the mailbox up by name.
- Test: `conversation_logs::a_resend_comes_from_the_mailbox_in_which_its_message_was_written`.
- Cost: A migration of the client's store.
