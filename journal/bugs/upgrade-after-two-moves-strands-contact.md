# upgrade-after-two-moves-strands-contact

- Found by: a model tester, on real processes.
- Symptom: Two moves that a contact made under 0.1.0, fetched in the first poll after the upgrade, give a `conflict` and the intermediate link.
- Cause: 0.1.0 proves both from the first mailbox, and the latest counts. This release follows the earliest.
- Failed attempt: ignoring the earlier notice until the first complete poll after the upgrade removed the false `conflict`. It was undone, because a thief's later notice was then followed without a `conflict` in [either order](upgrade-follows-later-move-of-thief.md).
- No fix is possible beside that one: one device's two notices and those of an owner and its thief differ only in random keys, and 0.1.0 has already sealed them. Its store does not record the intermediate mailbox, so the upgraded sender cannot prove it later. The `conflict` was chosen, because the user sees it and `contact add` resolves it.
- Test: in `fixtures`, `ignores_a_superseded_version_1_move_that_is_opened_last`, `follows_the_second_of_two_moves_that_a_version_1_contact_began` and `follows_the_second_of_two_moves_whose_sender_upgraded_between_them` are expected to fail. `adding_the_final_link_resolves_the_conflict_of_two_version_1_moves` shows the recovery.
- Cost: Until the right link is added, messages go to the intermediate mailbox, and the contact's have a stranger's name.
- Rejected on paper: asking the later claimant whether it also holds the intermediate mailbox, which only the owner does. Its store does not show that it ever announced that mailbox, and the recipient can forge the notice's MAC. An answer would thus let any contact test who runs a tip line.
