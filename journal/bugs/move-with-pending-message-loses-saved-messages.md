# move-with-pending-message-loses-saved-messages

- Found by: a model tester.
- Symptom: Messages from before a move were lost or came from a stranger.
- Cause: An older pending message carried the proof, and its predecessor was taken for the last message before the move.
- Fix: A message from before the move carries no proof.
- Test: `moves::a_message_that_was_pending_at_a_move_does_not_disown_its_successors`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
