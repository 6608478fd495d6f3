# disjoint-branches-are-misordered

- Found by: a model tester's check of a recorded history with faults, seed 712.
- Symptom: After restores at both ends, a message was listed before three earlier ones, for good.
- Cause: The recipient had lost the first two messages that the sender's backup lacked. The sender reused only one of their numbers, and after a reply skipped
  the others. No number occurred twice, so the recipient saw no fork and sorted by number.
- Fix: A message that skips the end of a gap also shows a fork. Cost: one sort of the ranges per update.
- Test: `conversation_logs::branches_without_a_common_sequence_number_are_ordered_by_time`, which failed without the fix.
- Open: until a message skips or repeats a number, the headers equal those of one branch with a lost message and a clock that was set back. The order must not depend
  on that clock, so no rule at the recipient is right for both. `branches_are_ordered_by_time_before_a_message_reveals_the_fork` is expected to fail.
