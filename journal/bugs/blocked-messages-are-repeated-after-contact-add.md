# blocked-messages-are-repeated-after-contact-add

- Found by: a model tester, on release 0.4.0.
- Symptom: Messages that a block had discarded were delivered after the contact was removed and added again.
- Cause: The new conversation's header claimed to list all streams, and omitted the detached ones.
- Fix: The streams of a blocked sender are listed with its block, and attached when its link is added.
- Cost: A record of up to 16 stream ids per blocked sender.
- Test: `successions::the_messages_that_a_block_has_discarded_are_not_repeated_after_the_contact_is_added_again`.
