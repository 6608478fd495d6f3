# move-before-first-message-is-ignored

- Found by: a model tester.
- Symptom: Contacts kept a retired link, also after three moves.
- Cause: Early proofs were read only after another move.
- Fix: Proofs are stored, and applied until nothing changes.
- Test: `moves::follows_a_notice_that_precedes_the_first_message_or_the_added_link`, which failed without the fix.
- Cost: The store keeps proofs of moves.
