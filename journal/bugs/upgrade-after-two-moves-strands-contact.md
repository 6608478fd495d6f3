# upgrade-after-two-moves-strands-contact

- Found by: a model tester, on real processes.
- Symptom: Two moves that a contact made under 0.1.0, fetched in the first poll after the upgrade, gave a `conflict` and the intermediate link in half of the runs.
- Cause: 0.1.0 proves both from the first mailbox, and the latest counts. If the earlier was opened last, it replaced the later as a thief's.
- Fix: It is ignored, until the first complete poll after the upgrade. Cost: in that poll, a thief's later notice of 0.1.0 is followed in both orders, as under 0.1.0, instead of in one.
- Test: `fixtures::ignores_a_superseded_version_1_move_that_is_opened_last`.
