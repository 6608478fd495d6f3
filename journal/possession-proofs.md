# Paying five holders for three fragments

## Problem

A backlog downloaded all n fragments of each envelope, only so that the last n − k holders could be paid. A stream carries at most
1,024 segments per round trip, and starts with 12. At 150 ms, 5,000 envelopes then need 3.3 s before any CPU time, and 2.6 s with k
fragments (both calculated). On a slow link the bytes are the whole cost.

## Options

The figures are single replays on simulated time, as in [the backlog's journal](backlog.md#a-listing-that-does-not-restart).

| Option | Result |
| --- | --- |
| Send the other holders an encrypted receipt without asking them | Rejected earlier: a hedge, a repair or a lost acknowledgement costs honest holders their pay |
| Fetch from them afterwards (`experiments/first-holders-first.patch`) | 4,908 messages: p99 from 5.51 to 5.26 s. With a larger window and more ranges, from 4.89 to 3.98 s. On slow links 25 s became 25, 37 and 28 s with leads of 5, 10 and 99 s. No byte is saved, and an interruption leaves them unpaid for the whole lead |
| **They return a hash of their shard under the client's nonce** | Chosen. The same backlog took 11.9 MB in place of 18.3, and its p99 fell from 5.51 to 5.04 s. 60 messages took 2.8 kB each in place of 4.0, and 400 took 2.5 in place of 3.8 |

The client re-encodes the shard, compares the hash, and treats the result like a served fragment. So the search, the receipts and the
rule for complete polls are unchanged, and each holder has answered before any tombstone leaves.

- **What is paid for.** Such a holder proves that it has the shard, not that it would serve it. It is asked for the fragment whenever a serving holder lacks it, and is then paid only if it serves.
- **Five bytes** of hash fit the shortest response, 56 bytes in place of 648. A relay has one guess per envelope, for one receipt.
- **The nonce** moves the request to the next layer length, 96 bytes more per page. The channel's authorization would have been free, but
  a relay knows it in advance for the life of the channel, and could keep only the hashes of later puts.
- **Only later pages,** at first. [Every routine delivery](delivery-rounds.md) now uses proofs, and cover has that form too.
- **A late proof** needs one more round trip, for the fragment, because the client no longer has the shards. A peer's tombstone can arrive in between. That
  is the existing limit for a late page, one round trip earlier.

## What failed

The first version let the first k holders that announced a second page serve. Two that invented a page and then stalled delayed a backlog from
1.6 to 7.2 s, which an existing test found. Their unsent requests also kept them from counting as late. A holder now serves only after one of its fragments has been
verified, and one late request makes it late until its next response.

## Signing when sending

In a profile of 5,000 messages, curve operations were 40% of the recipient's samples, and six of their seven base multiplications per envelope sign acknowledgements. Those are now stored unsigned,
and sent only while no events wait for the CPU. The work is the same, but follows the deliveries. It was not measured apart from the proofs.
