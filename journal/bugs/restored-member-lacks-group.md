# Open: a member that restores a backup from before a group may not get the group again

- **Found by:** The property test `group_order.rs` with seeds 0 to 192. The suite runs the first 24, which pass.
- **Symptom:** With seed 91, a member restores a backup that predates the group. The others still list it, and its own sends fail with `UnknownGroup`. The seed failed in 6 of 9 runs, so the test also has unseeded randomness.
- **Cause:** Not diagnosed. It is unknown whether that member's copies are confirmed although it cannot show them.
- **Also failing:** Seeds 69 and 192, in which a member leaves, backs up and recovers before the administrator polls. [Teams](../../docs/teams.md#restores-and-recoveries) describes that case.
