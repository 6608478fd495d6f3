# message-at-former-mailbox-is-not-reported

- Found by: a model tester.
- Symptom: A message that was saved at a mailbox that its contact had left stayed `unconfirmed`.
- Cause: A key change did not review sent messages.
- Fix: Each unconfirmed one gets the state `former_mailbox`, which the next complete poll reports unless it confirms the message. The sender cannot know whether the old mailbox is still read, so a graceful move gives the state too. Nothing is sent again automatically.
- Test: `moves::reports_a_message_that_was_saved_at_a_mailbox_that_its_contact_has_left`.
- Cost: A new message state, which a graceful move causes too.
