# move-notice-ignored-after-two-local-moves

- Found by: a model tester.
- Symptom: A move was not followed.
- Cause: Only two local mailboxes accepted a header.
- Fix: Every unacknowledged one does.
- Test: `moves::follows_a_notice_to_a_mailbox_from_before_two_local_moves`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
