# Tombstones and reused tokens

## Problem

A sender's data directory was restored from a copy, and its next 10 messages were `saved` but never received. The five
holders of each token's first envelope refused the second one, ranks 6 to 10 accepted it, and anti-entropy then gave them
the first envelope's tombstone. It signed only the token id, and both envelopes had the same address, so it verified.

## Options

| Option | Result |
| --- | --- |
| The sender seals again after refusals | Needed, but not enough: the first holders may be down |
| Every member refuses a token for which it has any tombstone | A stranger's unverifiable tombstone could block a put, and the two envelopes can be waiting at once |
| Add a manifest hash to the tombstone | A compact acknowledgement has 2 spare bytes and a log record 1, so both formats would grow |
| **Replace the second half of the token id by half of the manifest's hash** | Same lengths, and lookups by token prefix still work. Only the sender can make two envelopes collide, with 2⁶⁴ work |

A version 1 tombstone matches no target. Letting it erase fragments that were stored before the upgrade would have kept
the fault for 7 days, so it erases nothing at other relays. Its own relay still recognizes the envelope by the digest in the
record, and a client signs its queued tombstones again.

Recovery had the same fault twice: journal replay and the check against the tombstone log both erased by token.

## Sealing again

The sender discards a seal when more than n − k relays refuse its token. After the first refusal it sends nothing to spare
relays until the other puts are answered or late, so a reused token normally leaves no fragment. Each spent token costs one
round trip. Discarding the whole stock would be faster, but would waste the unspent tokens.

After 32 seals, one refill, the message goes to whichever relays accept it. Three colluding holders can thus make a message
cost 33 tokens, but cannot block it.

## What remains

- A token that is reused for another mailbox usually reaches other relays, which cannot notice.

## Keying the store by envelope

A relay held one envelope of a token, so each envelope's holders were unavailable for the other's repair. Two envelopes fill a list of ten. In
simulator seeds 3479 and 4319, four or five members were blocked in that way.

| Option | Result |
| --- | --- |
| Hash token and envelope into one 64-bit key | Tombstones, mailbox pages and stored grants are found by the token's prefix, so three formats would change |
| Accept any envelope from senders too | A restored sender would never learn that its tokens are spent, and its relays would go unpaid |
| **Key by the pair, and let only repair add a second envelope** | The slot and the index file already have both parts, so no stored format changes |

The pair replaced the probe's random choice among a token's envelopes, its list of holders of the others, and the scan's sum over envelopes.
The simulator's checker no longer excuses members that hold another envelope. A probe and a gap are 4 bytes longer, and a probe's response 4 shorter.

Two places had relied on one envelope per relay. A page dropped the second fragment with the same token and index, and so did the client for compact
fragments, which name no envelope. On five relays that would have hidden a whole message. The client now asks that relay for the full form.

Reservations of an index stay keyed by token. They only refuse senders, who are refused beside another envelope anyway.

Tests: the relay's module `token_reuse`, and `delivers_both_envelopes_of_a_token_that_repair_has_moved_to_the_same_relays`.
