# block-discards-pending-move-notice

- Found by: a model tester, on real processes.
- Symptom: A contact that was blocked and unblocked while the notice of a move was pending never got it.
- Cause: The block deleted the notice, and the unblock saw no move left to make.
- Fix: The block suspends it, like the notice of a withdrawal.
- Cost: The notice is stored for the length of the block.
- Test: `moves::a_pending_notice_outlasts_a_block`.
