# deleted-message-leaves-text-hash-and-relays

- Found by: a model tester.
- Symptom: After a deletion the store still had a hash against which a guess of the text could be tested, and the relays.
- Cause: The idempotency record and the event log were not part of the deletion.
- Fix: Both are erased with the message. The first fix missed the relays of notices and confirmations, which any deletion now erases.
- Test: `outbox::a_deleted_message_leaves_no_hash_of_its_text_and_no_relays`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
