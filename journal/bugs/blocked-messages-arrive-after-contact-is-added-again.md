# blocked-messages-arrive-after-contact-is-added-again

- Found by: a model tester.
- Symptom: Discarded messages were delivered later.
- Cause: A new conversation requested them as missing.
- Fix: Their ids are stored and end the gap.
- Test: `moves::does_not_request_the_messages_that_a_block_discarded`, which failed without the fix.
- Cost: The store keeps the ids of blocked messages.
