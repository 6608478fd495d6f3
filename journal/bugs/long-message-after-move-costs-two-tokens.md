# long-message-after-move-costs-two-tokens

- Found by: a model tester.
- Symptom: Until a contact acknowledged a move, each nearly full message to it cost a second token.
- Cause: The proof displaces the acknowledged ranges, so a confirmation followed even if the contact had them.
- Fix: None follows if a control message with the same ranges was saved in the same epoch. Cost: one more record is written per saved control message.
- Test: `conversation_logs::a_full_envelope_after_a_move_queues_a_confirmation_only_for_new_ranges`.
- Limit: new ranges, or a new epoch, still cost one confirmation. An earlier epoch's envelope can expire before the message does.
