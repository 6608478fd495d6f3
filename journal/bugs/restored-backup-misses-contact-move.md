# restored-backup-misses-contact-move

- Found by: a model tester.
- Symptom: After a restore a contact was a stranger.
- Cause: The proof ended with the first reply.
- Fix: Envelopes with room repeat the latest proof.
- Test: `moves::a_restored_contact_follows_a_move_that_it_had_acknowledged`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
