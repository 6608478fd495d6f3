# Open: an abandoned seal in another mailbox stays until expiry

It is a documented limit.

**Cause.** Each mailbox recognizes only the seals of its own deliveries.

**Why it is open.** No change was built. Deleting in one mailbox after a delivery in another shows a sender that both
have one owner.

**Test.** `deletes_an_abandoned_seal_whose_message_was_delivered_to_another_mailbox`, expected to fail.
