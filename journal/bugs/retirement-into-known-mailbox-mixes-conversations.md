# retirement-into-known-mailbox-mixes-conversations

- Found by: a model tester.
- Symptom: After a retirement into a mailbox that the contact already knew, one of its two conversations was never confirmed.
- Cause: Both conversations then share a pair of mailboxes, and acknowledgements were built from and applied to only one.
- Fix: A header acknowledges, and is applied to, every conversation that shares both mailboxes. Checksums tell them apart.
- Test: `conversation_logs::replies_confirm_both_conversations_after_a_retirement_into_a_known_mailbox`.
- Replies still appear under the name of the conversation that was last written to. Both names stand for one mailbox.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
