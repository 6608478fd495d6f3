# resend-after-move-hides-missing-messages

- Found by: a model tester.
- Symptom: After a move and a `resend`, the earlier expired messages were not reported.
- Cause: The resend got a new number, and a gap whose last id is delivered counts as another conversation's.
- Fix: A message keeps its number across a move. Only a replaced link renumbers it.
- Test: `conversation_logs::a_resend_after_a_move_hides_no_missing_message`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
