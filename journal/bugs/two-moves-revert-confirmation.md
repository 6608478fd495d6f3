# two-moves-revert-confirmation

- Found by: a model tester.
- Symptom: After a reply and two moves in one backlog, the message was `former_mailbox` although all three envelopes acknowledged it.
- Cause: The second notice was opened while its sender was unknown, so its ranges were dropped. Nothing then renewed the confirmation that the move reverted.
- Fix: Such a header is kept until the backlog ends, and applied once its sender is a named contact's current mailbox. Cost: one record per such sender.
- Rejected: trusting the ranges of the intermediate mailbox, which may be on a lost phone.
- Test: `epoch_order::a_confirmation_outlasts_two_moves_in_every_order_of_a_backlog`.
