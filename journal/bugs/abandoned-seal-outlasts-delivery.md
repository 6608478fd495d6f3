# Open: an abandoned seal in another mailbox stays until expiry

It is a documented limit.

**Cause.** Each mailbox recognizes only the seals of its own deliveries.

**Fixed for a move.** A contact that was moved knows that both mailboxes have one owner, so its deliveries also count in the mailboxes from which it was moved.
The cost is one more key per message and former mailbox. `deletes_an_abandoned_seal_only_in_the_mailbox_from_which_its_sender_was_moved` shows it.

**No fix is possible for a link that the sender replaced** within the privacy promise. Whoever wrote the seal can watch whether it is deleted, through one relay. If that
depends on a delivery in another mailbox, at any delay, it shows that both have one owner, which
`deletions_in_one_mailbox_do_not_show_a_delivery_in_another` forbids. If it does not, the recipient also deletes seals of undelivered
messages, which a returning holder or a retry would have completed.
Nor can the sender remove it: only a mailbox's owner may delete, and completing the seal would deliver the message to the replaced link.
The cost is at most k − 1 fragments, which cannot be decoded, until their expiry.

**Test.** `deletes_an_abandoned_seal_whose_message_was_delivered_to_another_mailbox`, expected to fail.
