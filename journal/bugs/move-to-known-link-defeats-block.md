# move-to-known-link-defeats-block

- Found by: a model tester.
- Symptom: A contact became a stranger.
- Cause: Only one contact per link was indexed.
- Fix: All are.
- Test: `moves::a_shared_link_stays_with_the_contact_that_remains`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
