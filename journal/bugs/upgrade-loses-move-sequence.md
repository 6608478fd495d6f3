# upgrade-loses-move-sequence

- Found by: a model tester, on real processes.
- Symptom: If a message from before a move under 0.2.0 was sealed after that move, by either release, its successors had a stranger's name.
- Cause: It carried a move count, so the recipient took its predecessor for the last message before the move. The migration did not mark such messages.
- Fix: The migration marks every stored message as possibly earlier than the move. For envelopes that 0.2.0 has sealed, the chain of ids from the notice also vouches for a message above that bound.
- Cost: Resending a migrated message can repeat an unacknowledged notice, for one token. Up to 21 bytes per departure. With an envelope of 0.2.0, a successor has a stranger's name until that chain has arrived.
- Test: `fixtures::a_version_2_notice_vouches_for_the_successors_of_a_message_that_was_pending_at_the_move`. The migration's mark has no test of its own.
