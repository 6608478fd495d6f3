# long-block-hides-conflict

- Found by: a model tester, on real processes.
- Symptom: After a block that outlasted the retention, the unblock reported a thief's move without the `conflict`.
- Cause: The competing proof had expired.
- Fix: The proofs of a blocked contact do not expire.
- Cost: Up to 64 proofs per mailbox of that contact are stored for the length of the block.
- Test: `moves::a_conflict_is_reported_after_a_block_that_outlasts_the_retention`.
