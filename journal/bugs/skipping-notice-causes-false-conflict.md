# skipping-notice-causes-false-conflict

- Found by: a model developer's property test, `convergence`. Not reproduced on real processes.
- Symptom: A recipient that was restored to before the moves A to B and B to C reported a `conflict`, in about one of 1,000 random histories.
- Cause: Its message to A is answered with one notice from A to C. If the notices of both moves arrive too, two proofs leave A for different mailboxes.
- Rejected on paper: reporting a conflict only at the end of a backlog would delay every true one. Answering with each move needs the key of B, which may be erased. Neither was built.
- Cost: None. `contact add` resolves the conflict.
- Open: `contact_changes::a_notice_that_skips_a_mailbox_does_not_conflict_with_the_moves_through_it` is expected to fail.
