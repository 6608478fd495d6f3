# single-move-expires-for-offline-contact

- Found by: a model tester.
- Symptom: A contact that was offline past the erasure of a retired mailbox, or restored an older backup then, saw a stranger.
- Cause: The proof needed the erased secret.
- Fix: The endpoint keeps the pairwise MAC key, which opens no envelope. The first version kept it only until the acknowledgement, and a tester broke that with a restored backup. Cost: a seized device can still authenticate the old mailbox to that contact. `mailbox move` from an erased mailbox is an error.
- Test: `moves::a_contact_follows_moves_from_mailboxes_that_were_erased_during_its_absence`, `refuses_a_move_from_an_erased_mailbox`.
