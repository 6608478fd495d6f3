# Envelope format and sender authentication

## Problem

A put must fit one cell: 1,240 bytes. Token and manifest take 454 + 64n, which leaves a 466-byte shard at n = 5 and a
1,398-byte envelope at k = 3. It has to carry a 1,024-byte message, a reply address, deniable sender authentication, a
forward-secrecy key, and a way to move a contact to a new mailbox. The choices below were made by arithmetic and by
argument; the rejected options were not built.

| Field | Bytes |
| --- | --- |
| HPKE encapsulation and tag | 48 |
| Sender's mailbox keys and MAC | 112 |
| Previous mailbox's keys and MAC | 113 |
| Advertised key | 37 |
| Message id, kind, time, part index and count, length | 33 |
| Body | 1,055 |

The envelope length is derived from k and n, not fixed. A fixed 1,398 bytes would need a 699-byte shard at k = 2, and only 594 fit.

## Which key authenticates a sender

1. *An identity key common to a person's mailboxes.* A move is trivial, but two contacts who compare keys learn that a
   tip line and a private mailbox have one owner. Rejected.
2. *HPKE's auth mode.* It saves 16 bytes, but the recipient must know the sender before decrypting: either the sender's
   key is in clear in shard 0, where a relay sees it, or every contact is tried and strangers cannot write. Rejected.
3. *A MAC under the X25519 agreement of the two mailboxes, inside the envelope.* Chosen. The MAC proves only the X25519
   key, so a contact is identified by all 96 bytes: otherwise anyone could pair a victim's root key with their own X25519 key.

The price of option 3 is key-compromise impersonation: a stolen mailbox secret can forge messages to that mailbox.

## Moving a contact

The first idea was a control message from the old mailbox with the new link as its body. It has two faults. A message
from the new mailbox that overtakes it appears to come from a stranger. And nothing proves that the sender holds the new
mailbox, so a contact could redirect its name to a third party's mailbox and appear to be the author of that party's
messages. There were 144 spare bytes, so every envelope can carry both mailboxes with a MAC from each.

## Selecting the forward-secrecy key

1. *A cleartext key id* repeats across epochs and links addresses.
2. *A cleartext epoch offset* tells a relay when the recipient last wrote to this sender.
3. *An offset masked with the blinding seed* tells the same to a relay that holds the link.
4. *Trial decryption* reveals nothing, and costs at most ten HPKE openings. Chosen. Today's key and the link's key come
   first, so an active conversation takes one and a stranger two.

The chain is per mailbox, because an advertised key common to two mailboxes would link them.

## A malicious sender

- It can commit to n shards that are not a codeword. The recipient re-encodes and compares all n hashes.
- It chooses the input of the receipt key's blinding factor. The factor is a labelled hash, and the Ed25519 nonce prefix
  depends on it: one nonce under two factors that the sender knows would reveal the root key.
- It can write wrong receipt hashes, so that relays deliver unpaid. The recipient discards such an envelope unread.
- It can advertise a low-order key, so that every reply fails to seal. That envelope is malformed.
