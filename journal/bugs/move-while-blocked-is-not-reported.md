# move-while-blocked-is-not-reported

- Found by: a model tester.
- Symptom: Keys changed without a report.
- Cause: The event was dropped.
- Fix: The unblock reports it.
- Test: `moves::reports_a_move_during_a_block_at_the_unblock`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
