# retirement-makes-untrusted-mailbox-default

- Found by: a model tester.
- Symptom: An untrusted mailbox became the default.
- Cause: The oldest was chosen.
- Fix: The successor is.
- Test: `moves::the_successor_of_the_default_mailbox_is_the_default`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
