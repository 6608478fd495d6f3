# quick-second-restore-keeps-absent-mailbox

- Found by: a model tester.
- Symptom: Bob makes a backup, moves Alice through eight new mailboxes, and makes another. He restores the second and writes, and within seconds restores the first and writes. Alice kept the last mailbox, which his store lacks, so her saved replies were lost, even after she had added his current link.
- Cause: A revision counts seconds, and `renew_issued_routes` needs one per mailbox. The first restore thus issued revisions that the clock reached only several seconds later. Several moves in one second did the same.
- Fix: An envelope waits until the checked time has reached the revision of its route, and a renewal starts with the next second. [The decision](../revision-times.md) has the alternatives.
- Cost: The first message after a restore, a recovery or a retirement waits up to one second per mailbox of its identity, and one second more.
- Tests: `a_restore_outranks_another_that_precedes_it_by_seconds`, `a_restore_outranks_the_moves_that_precede_it_within_a_second`.
