# Deleting the other seals of a delivered message

## Problem

A pending message is sealed again in each new epoch. A seal with fewer than k fragments never opens, so the recipient signed no
tombstone, and its fragments and address stayed for a week after the delivery. Simulator seed 1714 reported that.

| Option | Why not |
| --- | --- |
| Delete any envelope with fewer than k fragments | Loses a saved message whose other holders are only offline |
| The sender deletes it | It has erased its keys, and does not know of the delivery |
| The checker exempts such envelopes | Hides the fault |
| A tag keyed by the message id | Ids are kept for good beside the text, so a seized phone would match any logged manifest to a message |
| A separate key in the envelope | 16 bytes of an envelope that had 31 to spare |
| An 8-byte tag | Fits, but 2^64 hashes find a key for someone else's tag, and anyone can send that key to a tip line |
| Receipt hashes derived from the message's key, with no new field | A scalar multiplication for each pair of key and envelope |

## Choice

The envelope carries a seed instead of the id, and the id and the tag key are separate hashes of it. The tag's 16 bytes would have
cut the body to 1,007 bytes, and doubled the cost of a 1 KiB message. Fragment hashes of 28 bytes pay for it, and the body is
1,067. A collision, at 2^112, would only let a sender make its own message ambiguous.

| Party | What it can do |
| --- | --- |
| A relay | Sees a pseudorandom function of the token. Copying a tag under its own token matches nothing |
| A stranger | Needs the seed, or a 128-bit preimage, to have another's envelope deleted |
| A sender with the links of two mailboxes | Sees the same deletions whether or not they have one owner |
| A flooder | Costs 4,096 hashes per new incomplete envelope, and one per stored incomplete envelope for each delivery |
| A seized phone, with relays' logs | Learns which envelopes of the last week were one message. It already lists those that it opened |

The third row took three attempts. One key table for all mailboxes deletes in B after a delivery in A. Recording a key for any
duplicate does the same with one part of a long message. Recording it only at a delivery fails the other way: B keeps a seal that
an unrelated mailbox would delete. So each mailbox counts the parts that it has opened, duplicates too. The price is that a seal
in a mailbox that was replaced during the send is left to expire.

Envelopes are tested only when a session ends, so a complete second seal still opens and pays its relays. They are remembered
after their epoch closes, since an abandoned seal is usually seen before the message is sent again.

## Result

With the comparison disabled, seed 1714 fails again, and so do four of the new tests. Of 198 seeds that delivered every message,
6 ended with 11 envelopes on the disks without it, and 3 with 5 with it. The checker does not count those 5, and they were not traced.
