# upgrade-follows-later-move-of-thief

- Found by: a model developer, in the code. Not reproduced on real processes.
- Symptom: Until the first complete poll after an upgrade from 0.1.0, a thief's later notice was followed without a `conflict` if it was opened after the owner's notice of 0.1.0.
- Cause: 0.1.0 proves each unacknowledged move from the first mailbox, so the thief's notice was taken for the owner's second move.
- Fix: A mailbox that this release sees a contact leave authorizes nothing more, whichever version wrote the notice.
- Cost: A contact's own two moves, if both wait at the upgrade, give a [false `conflict`](upgrade-after-two-moves-strands-contact.md) in both orders instead of one.
- Test: `fixtures::a_later_version_1_move_of_a_thief_is_a_conflict_in_either_order`.
- Open: If 0.1.0 itself has followed the owner's move, its rule holds until the first complete poll, so that [a waiting second move](upgrade-ignores-move-to-former-mailbox.md) stays valid. `a_thiefs_move_is_a_conflict_if_version_1_has_followed_the_owners` is expected to fail. Its envelope differs only in random keys from that of `follows_a_second_move_if_version_1_has_followed_the_first`, so no client passes both.
