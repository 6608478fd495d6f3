# stranger-at-new-link-gets-no-reply

- Found by: a model tester, by reading, and confirmed on real processes.
- Symptom: After a recovery, a source that had written before added the new link and wrote again. A reply failed with "the mailbox of contact is retired".
- Cause: A stranger is not moved, and its message to the new mailbox joined the conversation that still named the revoked one.
- Fix: A conversation follows its peer to the successor of its retired mailbox, if that has the conversation's identity. The peer has that link already.
- Test: `recovery::a_stranger_that_writes_to_the_new_link_gets_replies`.
