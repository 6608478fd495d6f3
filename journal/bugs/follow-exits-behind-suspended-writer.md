# follow-exits-behind-suspended-writer

- Found by: a model tester, in the fix that made printing write to the store.
- Symptom: `receive --follow` exited when another process held the write lock for 20 s.
- Cause: Only the library's loop retried store errors.
- Fix: The printer keeps its events and retries each second.
- Test: `output_faults::a_follower_prints_its_backlog_after_a_writer_has_outlasted_the_lock_timeout`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
