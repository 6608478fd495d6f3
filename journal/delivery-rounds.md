# The rounds of a poll that delivers

## Problem

A poll that found one envelope sent four cells in three rounds and got five back: the first three holders, the other two, and the acknowledgements. The
rollover window seemed to have 6.4 fetches per poll, so widened and repeated polls were the first suspects.

All packet counts are unshared ones in the window of `rollover-window.toml --scale 0.125`, on 8 shared cores, in single runs. Two runs of one build differ by 0.3%.

## Census

`experiments/fetch-census.patch` logs the requests and cells of each address's fetch. These are 19,085 polls at 2dd92dc4, with `day/rollover.toml` in parentheses.
Each new channel to a holder cost a key generation, an agreement and a signature on the device, and an agreement and a verification at the relay.

| Cause | Address fetches | Fetches | Acknowledgements | Cells sent, received | New channels |
| --- | --- | --- | --- | --- | --- |
| Empty, three holders | 20,185 (19,515) | 60,555 (58,545) | 96 (61) | 22,000, 20,900 | 37,200 (19,900) |
| Empty, one holder | 14,865 (14,946) | 14,865 (14,946) | 0 (5) | 15,200, 15,000 | 900 (900) |
| 5,017 real envelopes (5,196) | 2,767 (2,876) | 13,903 (14,493) | 24,725 (26,076) | 13,700, 20,100 | 11,800 (8,000) |
| Only cover | 258 (726) | 1,290 (3,630) | 1,648 (6,015) | 1,100, 1,500 | 1,100 (2,200) |
| A hint, a full poll or a hedge | 93 (117) | 464 (657) | 360 (664) | 400, 300 | 400 (600) |

Of the real deliveries, 57% had one envelope and 23% two. There were also 6,275 repeated requests (16,547), nearly all in whole cells after the crash of a forwarder.

**The guess was wrong.** A poll has 4.8 fetches, and 93% of them are the minimum for two addresses. Widened polls are 0.5%. Deliveries and cover cost about 135,000 of the
537,000 packets. Their signatures and verifications are about 2% of the CPU time (calculated), so those were left alone.

## Changes

| Change | Packets | Other effects |
| --- | --- | --- |
| The fourth and fifth holder send [proofs](possession-proofs.md), all in one response. Two fragments and the end of their page fit one packet | 537,600 to 518,500 | A phone's day falls from 527 and 604 kB to 474 and 547 idle, and from 1,416 and 1,484 to 1,342 and 1,405 active (seeds 1 and 2, 1% loss) |
| The requests of a cell send their *common part* once | About 3,500 cells on each of two hops (calculated). It was not measured apart from the shared ephemeral key | Five acknowledgements take 949 bytes in place of 1,694, and three fetches 371 in place of 657 |
| A chain that finds a fragment also sends the poll's *conditional* requests for those proofs | 431,800 to 424,700 | A delivery has two rounds. An empty poll has 110 more bytes, and its circuit two more agreements |

One envelope now takes 20 packets beyond the middle, 5 between guard and middle, and 7 or 8 at the device. The 20 are a request and a response for each of five holders, twice.

**The search waits for k fragments.** Asking for proofs at the first fragment would save no packet, and a late holder would then need a further request for a fragment,
which cover never does. So a proof counts only once every envelope is rebuilt. The price is one timeout when one of the first three has failed and nobody has noticed.

**A conditional request has no timer and no retry.** If a holder drops it, or its page lacks a proof, the client asks as it did before.

## What failed

| Attempt | Fault | Rule that was kept |
| --- | --- | --- |
| The proof hashed only the shard | A holder with forged credentials was paid | It covers the token and the signature |
| A proof without an envelope was followed by a request for its fragment, as in a backlog | Two holders that invented proofs caused 531 fetches | Outside a backlog, that holder lists once in the full form |
| The shards were dropped when the search ended | By reading: a late proof needed its fragment, and late cover did not | They are kept until the fetch ends |
| A holder stayed a prover when its listing restarted | By reading: its proofs were then ignored, and it went unpaid | A restart asks for fragments |
| Any conditional page counted | By reading: it is read a round trip earlier, and so can precede a put | A page that lacks a proof is requested again |

## Not adopted

| Option | Gain | Why not |
| --- | --- | --- |
| Acknowledgements share a commit for 120 ms in place of 40, and are answered after 160 | Commits fell from 14,700 to 10,600, in one run | Relay CPU time was 46.9 s against 45.3 s, which is noise, and packets rose by 1,400 |
| Five acknowledgements in one chain | 4 packets for a single envelope, 7,000 in all (calculated) | Five commits in turn take 700 ms, which costs the guard's delayed acknowledgement. On slow disks they would time out |
| The same without waiting for the commits, or no response at all | 4 or 8 packets | A crash or a lost packet would cost an honest holder its receipt, and a lost cell would miss the deletion deadline |
| Proof and tombstone in one request, and the receipt with a later poll | None after the chain | The holder has erased what a lost response would need, and the receipt then needs its manifest |
| The first holder asks the others with the client's authorization | That of conditional requests, without their agreements | An authorization could then be passed on |
| The end of a page in its last fragment | One cell for an even number of envelopes, 1,800 packets (calculated) | One byte is missing in a cell, and the middle could not tell the end for other codings |
| Several envelopes in one acknowledgement | None | The common part is per envelope, and requests for one holder already share a packet |

**What stands in the way.** Each of n holders must prove its fragment and then confirm its receipt, which is 4n packets. Only a receipt that needs no answer would go below that.

## Privacy and loss

`shared-guard --seed-count 24 --relay-count 24 --pair-count 20 --epoch-count 3 --population polling` paired 22.4% before and 23.6% after, against 10.1% by chance with a margin of 7 points.
Its cover detection rose from 0.510 to 0.539, because it took five fragments for one envelope and so omitted every routine delivery. It now also compares bursts of three, and gives 0.516: 0.514 on 6,300 bursts
of three, and 0.539 on 1,500 of five, with a standard error of 0.015. That excess was not traced. Those bursts are probably full polls and catch-ups, which these changes leave alone.

`linkability` with the populations `polling` and `mailboxes`, 25 pairs, 36 relays, one seed and no controls had none of its 90 findings above chance.

In single runs of `rollover-lossy.toml --scale 0.125`, the p99 from poll to delivered was 2.01 s before, 2.03 s with the proofs, and 2.43 s at 6d468a6b, which also has the chains. That of the slow devices of
`recovery/restored-slow-link.toml` was 24.2 s before and 23.0 s at 6d468a6b.
