# pending-message-and-move-misorder-history

- Found by: a model tester.
- Symptom: A backlog with messages that were pending at a move was listed out of order.
- Cause: They began as a stranger's, and kept that stream after the merge.
- Fix: That of `two-moves-reorder-backlog`.
- Test: `conversation_logs::messages_that_were_pending_at_a_move_keep_their_order`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
