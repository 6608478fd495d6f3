# upgrade-after-restore-ignores-move

- Found by: a model tester.
- Symptom: Under 0.4.0, Bob has contacts of one identity in `default` and in `work`, restores a current backup, and writes to them. After the upgrade he moves each to the other mailbox. One of the two ignored its move. After `mailbox retire --immediately` of its old mailbox, 0 of its 3 saved messages arrived.
- Cause: The restore of 0.4.0 gave all conversations one revision, which the upgrade keeps. `issue_route` took each route with `last_revision` for the highest, and the peer orders equal revisions by key.
- Fix: `issue_route` reuses a revision only if the identity's routes to all other mailboxes are lower.
- Test: `a_move_between_two_mailboxes_with_equal_revisions_is_followed`. It edits the table of issued routes, since no fixture has such a store.
- Cost: One listing of the identity's routes per reused revision. Not measured.
