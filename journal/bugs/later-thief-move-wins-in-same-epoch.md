# later-thief-move-wins-in-same-epoch

- Found by: a model tester.
- Symptom: A thief's move that followed the owner's in one epoch won if it was opened first.
- Cause: Two waiting moves were ordered only by epoch.
- Fix: Timestamps decide within an epoch. Both cases are reported as a conflict.
- Test: `conversation_logs::the_earlier_of_two_waiting_moves_in_one_epoch_is_followed`.
- Limit: a modified client can backdate its move within the epoch. No order is provable there, and it counts as having moved first.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
