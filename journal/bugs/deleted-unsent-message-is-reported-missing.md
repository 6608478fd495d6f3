# deleted-unsent-message-is-reported-missing

- Found by: a model tester.
- Symptom: A message that never left its device was reported as missing.
- Cause: A saved successor named it, and its withdrawal let `saved_sequence` pass it.
- Fix: Its number stays pending until a notice of the withdrawal is saved, for one token. The recipient continues the gap at its predecessor.
- Test: `conversation_logs::a_withdrawn_message_is_neither_missing_nor_confirmed`, `conversation_logs::every_arrival_order_gives_the_same_history_reports_and_confirmations`.
- Failed attempt: applying the notice to its conversation on arrival. The property test showed that it can precede the move that identifies its sender, so it is stored by local mailbox. Acknowledging the withdrawn id would falsely confirm it to a sender that is restored to before the withdrawal.
- Cost: A token per withdrawal.
