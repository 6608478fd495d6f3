# upgrade-after-two-moves-strands-contact

- Found by: a model tester, on real processes.
- Symptom: Two moves that a contact made under 0.1.0, fetched in the first poll after the upgrade, give a `conflict` and the intermediate link in half of the runs.
- Cause: 0.1.0 proves both from the first mailbox, and the latest counts. If the earlier is opened last, it replaces the later as a thief's.
- Failed attempt: ignoring the earlier notice until the first complete poll after the upgrade removed the false `conflict`. It was undone, because a thief's later notice was then followed without a `conflict` in both orders instead of [one](upgrade-follows-later-move-of-thief.md).
- Open: the notices of one device's two moves look like those of an owner and its thief, so no rule on the notices alone fixes both bugs.
- Test: `fixtures::ignores_a_superseded_version_1_move_that_is_opened_last` is expected to fail.
- Cost: None: the bug is open.
