# disjoint-branches-are-misordered

- Found by: a model tester's check of a recorded history with faults, seed 712.
- Symptom: After restores at both ends, a message was listed before three earlier ones, for good.
- Cause: The recipient had lost the first two messages that the sender's backup lacked. The sender reused only one of their numbers, and after a reply skipped
  the others. No number occurred twice, so the recipient saw no fork and sorted by number.
- Fix: A message that skips the end of a gap also shows a fork. Cost: one sort of the ranges per update.
- Test: `conversation_logs::branches_without_a_common_sequence_number_are_ordered_by_time`, which failed without the fix.

## Before a message skips or repeats a number

- Cause: The headers equalled those of one branch with a lost message and a clock that was set back, on which the order must not depend.
- Fix: A sender flags a message if its timestamp is in order with those of all flagged seals of its branch, and checks that in the transaction of the seal.
  Two flagged messages that are out of order therefore prove a fork.
- Cost: The seal's transaction also rewrites the conversation's record, and each received message takes 9 more bytes.
- Tests: `branches_are_ordered_by_time_before_a_message_reveals_the_fork`, which failed without the fix, and the seeded `the_timestamps_of_one_branch_never_reorder_it`,
  which fails if every message is flagged.
- Rejected: a logical clock that is assigned when a message is written. It would reveal the error of the device's clock, which can link two mailboxes.
- Open: messages of 0.2.0, and those whose timestamps are out of order, have no flag, so the cause remains for them.
  `a_version_2_branch_is_ordered_by_time_before_a_message_reveals_the_fork` is expected to fail.
