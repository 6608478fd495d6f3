# old-message-acknowledges-return-move

- Found by: a model tester, on real processes.
- Symptom: After a user moved a contact to another mailbox and back, that contact's own move in between gave a false `conflict`.
- Cause: A waiting message from before both moves acknowledged the return, so the other mailbox was no longer trusted.
- Fix: An envelope that was written before the latest return acknowledges only the first move to its mailbox.
- Cost: 8 bytes per endpoint. If the device's clock was ahead at the return, the acknowledgement is that much later.
- Test: `moves::a_message_from_before_a_return_does_not_acknowledge_it`.
