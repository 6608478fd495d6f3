# corrected-link-stays-with-first-name

- Found by: a model tester.
- Symptom: Blocking one contact discarded another's messages.
- Cause: A replaced link stayed a former mailbox.
- Fix: Naming the link releases it.
- Test: `moves::a_corrected_link_belongs_only_to_the_name_that_gets_it`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
