# upgrade-reports-pending-second-move-as-conflict

- Found by: a model tester.
- Symptom: The second of two moves, pending at the upgrade from 0.1.0, gave a `conflict`.
- Cause: 0.1.0 proves both from the first mailbox, and only a proof without a header could replace the earlier one.
- Fix: A first move with a header can too, until the first complete poll after the upgrade. Later, or unless 0.1.0 has followed the earlier one, the `conflict` stays: it cannot be told from a thief's move, and the sender's store does not record the intermediate mailbox.
- Test: `fixtures::follows_a_second_move_if_version_1_has_followed_the_first`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
