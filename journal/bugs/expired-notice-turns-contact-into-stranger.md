# expired-notice-turns-contact-into-stranger

- Found by: a model tester.
- Symptom: Two moves with an expired notice made a stranger.
- Cause: Each notice was sent once.
- Fix: Unacknowledged notices are repeated once per epoch of writing, for one token each.
- Test: `moves::a_contact_follows_moves_whose_notices_expired`, not run without the fix.
- Cost: A token per repeated notice.
