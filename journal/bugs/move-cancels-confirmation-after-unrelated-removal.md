# move-cancels-confirmation-after-unrelated-removal

- Found by: a model tester.
- Symptom: A `--confirm` message that was opened after the notice of a move sometimes got no confirmation.
- Cause: It was a stranger's at its commit, and its later attribution queued none.
- Fix: The attribution records the request, and the same envelope queues the confirmation.
- Test: `conversation_logs::a_message_that_is_attributed_after_its_commit_is_confirmed`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
