# gap-below-two-branches-is-reported-twice

- Found by: a model developer, in a recorded history.
- Symptom: A recipient reported 116 messages of a restored sender as missing, although it lacked at most 72.
- Cause: The first messages of two branches each had a gap, over the same sequence numbers.
- Fix: A sequence number without a known id is reported for only one gap.
- Test: `conversation_logs::a_gap_below_two_branches_is_reported_once`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
