# saved-notice-is-reported-as-pending

- Found by: a model developer, in four reproductions, before any release.
- Symptom: A member's `mailbox move` or `retire` exited with 3, although all notices were saved.
- Cause: The announcement's attempt first sends the queued group instruction. That instruction's own attempt found it locked, and reported `pending`.
- Fix: `attempt_messages` prefers the saved report once all its attempts have ended.
- Cost: None.
- Test: `used_routes::the_notices_of_a_members_move_are_all_reported_as_saved`.
