# withdrawal-counts-as-untracked-message

- Found by: a model developer, with further seeds of `every_arrival_order_gives_the_same_history_reports_and_confirmations`.
- Symptom: A message from before a move stayed with a stranger. Lost messages of a new sender could share one `missing` report.
- Cause: The notice of a withdrawal from a sender that was not identified yet counted as a message that had arrived in no conversation, and so did all lower numbers.
- Fix: Only content counts.
- Cost: None.
- Tests: `conversation_logs::a_withdrawal_that_overtakes_a_move_leaves_no_message_with_a_stranger` and `a_withdrawal_from_an_unknown_sender_hides_no_missing_message`.
