# unwritable-block-fails-every-commit

- Found by: a model tester.
- Symptom: After a deletion in an unwritable block, the relay failed every commit.
- Cause: The journal record stayed in its fragment's slot, and each commit repeated the write.
- Fix: A commit moves such a record, or a fragment, to another slot and repeats once. Dropping the write would have let a later commit acknowledge it.
- Test: `disk_faults::an_unwritable_block_under_deleted_fragments_fails_no_commit`, `a_put_whose_block_fails_before_the_commit_moves_to_another_slot`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
