# upgrade-follows-later-move-of-thief

- Found by: a model developer, in the code. Not reproduced on real processes.
- Symptom: Until the first complete poll after an upgrade from 0.1.0, a thief's later notice of 0.1.0 is followed without a `conflict` if it is opened after the owner's. In the other order, the owner's link is kept and a `conflict` is reported.
- Cause: 0.1.0 proves each unacknowledged move from the first mailbox, so `is_later_version_1_move` takes the thief's notice for the owner's second move.
- Open: no fix was tried. Without that rule, a contact's two moves would give a false `conflict` in both orders instead of [one](upgrade-after-two-moves-strands-contact.md).
- Test: `fixtures::a_later_version_1_move_of_a_thief_is_a_conflict_in_either_order` is expected to fail, in its second order only.
- Cost: None: the bug is open.
