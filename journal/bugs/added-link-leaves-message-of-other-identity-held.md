# added-link-leaves-message-of-other-identity-held

- Found by: a model tester, by reading, and confirmed on real processes.
- Symptom: Alice's message from `work` waited for Bob's revoked device, and he announced his recovery only to her default identity. Its reason said to add his link, but that did not send it.
- Cause: An added link goes to the conversation of new messages, which was now that of her default identity.
- Decision: It stays so. Bob could give her default identity a link with a mailbox of its own, and recognize her as `work` when the message arrives there. `contact add --mailbox work` sends it, and the reason and the manual now say so.
- Test: `recovery::a_held_message_of_another_identity_leaves_once_the_link_is_added_for_its_mailbox`.
