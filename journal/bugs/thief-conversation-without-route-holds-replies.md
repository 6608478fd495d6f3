# thief-conversation-without-route-holds-replies

- Found by: a model tester, by reading, and confirmed only on the scripted network.
- Symptom: A thief wrote one full envelope to another mailbox of a contact, and no announcement. After the owner's recovery, the contact's messages waited until the owner's next message.
- Cause: Replies avoided a conversation whose route was a replaced device's, but not one without any route.
- Fix: Without a route, the generation of the last envelope decides.
- Test: `lost_devices::a_conversation_that_the_thief_has_started_without_a_route_holds_no_reply_after_the_recovery`.
- Cost: None.
- Reverted: the choice of another conversation [revealed the default identity](recovery-switches-identity-of-replies.md). The test is now `a_conversation_that_the_thief_has_started_without_a_route_is_left_by_adding_the_old_link`.
