# quick-second-restore-keeps-absent-mailbox

- Found by: a model tester.
- Symptom: Bob makes a backup, moves Alice through eight new mailboxes, and makes another. He restores the second and writes, and within seconds restores the first and writes. Alice keeps the last mailbox, which his store lacks, so her saved replies are lost, even after she has added his current link. With 20 s between the restores they arrive.
- Cause: A revision counts seconds, and `renew_issued_routes` needs one per mailbox. The first restore thus issues revisions that the clock reaches only several seconds later.
- Fix: None yet. Ending the renewed revisions at the present one would let a restore lose to the moves of the preceding seconds instead. A finer revision needs more than 32 bits, and so a new format of links. A restore could also wait until the clock has reached its last revision; that is untried.
- Test: `a_restore_outranks_another_that_precedes_it_by_seconds`, which is expected to fail.
