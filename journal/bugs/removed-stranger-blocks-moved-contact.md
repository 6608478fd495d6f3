# removed-stranger-blocks-moved-contact

- Found by: a model tester.
- Symptom: Blocking and removing the thief discarded the contact's messages.
- Cause: The block applied to the previous sender of a proof.
- Fix: A sender's contact takes precedence.
- Test: `moves::blocking_and_removing_the_thief_does_not_block_the_contact`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
