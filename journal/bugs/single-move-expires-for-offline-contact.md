# single-move-expires-for-offline-contact

- Found by: a model tester.
- Symptom: A contact that was offline past the erasure of a retired mailbox sees a stranger.
- Cause: The proof needs the erased secret.
- Fix: Open. Untried: keep only the pairwise MAC key.
- Test: `moves::refuses_a_move_from_an_erased_mailbox` is expected to fail. It shows the same cause, not this symptom.
