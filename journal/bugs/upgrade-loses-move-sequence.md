# upgrade-loses-move-sequence

- Found by: a model tester, on real processes.
- Symptom: If a message from before a move under 0.2.0 was sealed after that move, by either release, its successors had a stranger's name.
- Cause: It carried a move count, so the recipient took its predecessor for the last message before the move. The migration did not mark such messages.
- Fix: The chain of ids from the notice also vouches for a message above that bound.
- Cost: Up to 21 bytes per departure. Such a successor has a stranger's name until that chain has arrived.
- Test: `fixtures::a_version_2_notice_vouches_for_the_successors_of_a_message_that_was_pending_at_the_move`.
- Failed attempt: marking every migrated message as earlier than the move. A model tester showed that a pending one from after the move then got a stranger's name, so it was undone. `fixtures::a_pending_message_from_after_a_version_2_move_keeps_its_senders_name_after_the_upgrade` fails with that mark.
- Open: A successor that is opened before that chain is announced under a stranger's name. `fixtures::announces_a_message_from_before_a_version_2_move_under_its_senders_name` is expected to fail.
