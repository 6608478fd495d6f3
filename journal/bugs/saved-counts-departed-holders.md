# saved-counts-departed-holders

- Found by: a model tester.
- Symptom: A retry reported `saved` with two fragments on running relays.
- Cause: Stored acknowledgements counted even if their relay had left.
- Fix: A retry discards the acknowledgements of inactive relays.
- Test: `outbox::a_retry_replaces_the_holders_that_have_left`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
