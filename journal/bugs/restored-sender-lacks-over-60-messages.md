# Open: a sender whose backup lacks over 60 messages is confirmed late

- Found by: a model developer.
- Symptom: A reply confirms nothing at such a sender. The reply to its next message confirms everything.
- Cause: The sender can verify only a range that ends with a message that it knows. The recipient cannot know where the backup ends, so each possible end needs its own checksum, and about 60 fit.
- No fix is possible with one envelope: the ids are independent, so the checksums grow with the number of forgotten messages.
- Rejected: shorter checksums or none would confirm a message of another branch. Prefixes at growing distances omit the last messages of the backup, which are the unconfirmed ones. An automatic query costs both parties a token, and still needs a second reply.
- Test: `conversation_logs::a_reply_confirms_a_restored_sender_that_has_forgotten_70_messages`, which is expected to fail.
