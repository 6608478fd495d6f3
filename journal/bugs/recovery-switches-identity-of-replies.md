# recovery-switches-identity-of-replies

- Found by: a model reviewer, and confirmed on the scripted network.
- Symptom: Bob had last written to Alice's tip line, and announced his recovery only to her default identity. Her next reply came from the default identity, without any message that showed her the change.
- Cause: Replies preferred a conversation with the new route, so that [a thief's last message](thief-conversation-without-route-holds-replies.md) would not hold them.
- Fix: That rule is deleted. The two cases have the same envelopes, and a held reply can be repaired, while a revealed identity cannot.
- The same kind: the owner of a published link could write to its source's default identity, and the next tip then came from there. Answering from the pseudonym would link the two as well, so `send` now fails until the user chooses.
  A separate stranger for those messages needs no choice. It was not built, because its streams would have to follow each removal, replacement and new code of the contact.
- Tests: `pseudonyms::a_contacts_recovery_does_not_change_the_identity_of_replies` and `a_newsroom_cannot_select_the_default_identity_of_its_source`, which failed without the fixes.
- Cost: After a thief has written to another of your mailboxes, replies wait for the owner's next message, or for `contact add --mailbox`.
