# Server CPU per message, by role

## Problem

[The second study](message-cost.md) ended at 630 messages per core-second, against a target of 4,000 (250 µs each). Two
thirds of the cost were unexplained. **The target is still missed**, and so is rnostr's 2,400.
[storage-cpu.md](storage-cpu.md) continues it for storage relays.

## Where the time goes

`perf record -g` of the saturated loop of `gullwing-bench capacity` before the changes, in µs per message. The validators
add a constant 0.08 cores, or 3%.

| Part | Storage | Sender's guard and middle | Recipient's guard and middle |
| --- | --- | --- | --- |
| Ed25519 (AVX2) | 336 | | |
| X25519 | 106 | 21 | |
| RSA, hashes and AES-GCM | 95 | 21 | 26 |
| Store and its system calls | 152 | | |
| Other kernel time, mostly sockets and wake-ups | 82 | 96 | 131 |
| Allocator and copies | 115 | 36 | 49 |
| Other user code | 144 | 79 | 109 |
| Total | 1,030 | 253 | 315 |

Guards and middles are the same processes, so they were not separated. Much of the flat remainder is the first access to
something: a channel, a socket, a free block, a buffer. One lookup of a cached channel took about 1 µs. That suggests cache
and TLB misses, but the virtual machine has no counters to confirm it.

## Changes

1. **Buffers.** A cell keeps the buffer that it arrived in, from decoding to the next hop's frame. Links frame directly on
   the buffers of TLS, and have none of their own.
2. **Lookups.** A cache hit relinks its entry only occasionally. A channel's handle is a SipHash and not a SHA-256. A slot
   read allocates no slot, and a checkpoint reads consecutive slots together.
3. **Pauses.** A relay that receives over 1,000 fragments a second delays all but sends by up to 12 ms, on any
   network. A paced storage relay commits before it writes to its links, so it writes to each once.
   **The longer pause helps only near saturation on a fast network**: a relay of the fleet receives under 300
   fragments a second at the peak, and has that pause already.

The method is unchanged. Three alternated runs on an idle machine without IFMA, in their order, and without the wait for
hedged copies. The second commit also has two changes that were withdrawn: 256 idle circuits, and a send pause of 4 ms.

| Commit | Messages per core-second | At half the rate | Saved p99 at half the rate, ms | Delivered p99, ms | Empty poll, µs |
| --- | --- | --- | --- | --- | --- |
| 768d531 | 769, 636, 704 | 453, 358, 413 | 31, 43, 53 | 31, 35, 38 | 685, 935, 595 |
| 93d6c56 | 839, 533, 818 | 517, 411, 477 | 41, 52, 41 | 55, 55, 54 | 690, 665, 725 |

The run with 533 was not examined. The send pause (`experiments/busy-send-interval.patch`) was withdrawn because no run with it
met the p99 target of 38 ms.

The final code (a5da903) against 8726cf4 with `--deletion-timeout-s` added, alternated for 5 s each on a busy machine. It
includes everything else that changed meanwhile, such as the clients' datagram sessions.

| Load average | Messages per core-second: before, after | Saved p99 at half the rate, ms |
| --- | --- | --- |
| 22 | 564, 669 | 46, 41 |
| 21 to 28 | 594, 698 | 110, 43 |
| 41 to 63 | 532, 372 | 41, 126 |

The run with 372 had a refusal per message and a saturated p99 of 1.5 s. Three more runs of the new code looked the same, each
at a load average above 60 and on the real disk. The one that was profiled suggests slow commits. No run of the old code had
those refusals, and the cause was not established.

Each change by itself, without the withdrawn ones, on a busy machine. Both sides of a pair ran at the same time, with two server cores
each, a window of 128, and their files in memory.

| Change | Messages per core-second: without, with | Gain |
| --- | --- | --- |
| Buffers | 554, 588; 606, 604; 616, 600 | Within the noise. At half the rate 298, 362; 322, 330; 317, 339 |
| Lookups | No valid pair | Not measured |
| Pauses | 532, 565 | 6% in one pair |

In five of those nine pairs one side stalled for 4 to 35 s, as the unchanged code had once. In the one that was examined, about
2,000 recipients built their first circuit inside the measured interval. The likely cause is that their guards had refused them
during the burst of subscriptions, so the setup now subscribes at half the rate.

With everything included and the default flags, alternated on an idle machine without IFMA, and without a violation:

| Commit | Messages per core-second | Saved p99 at half the rate, ms | Delivered p99, ms | Empty poll, µs |
| --- | --- | --- | --- | --- |
| 8726cf4 | 638, 711, 663 | 29, 32, 29 | 27, 30, 29 | 700, 820, 705 |
| e68d08d | 871, 805, 780 | 35, 32, 36 | 51, 50, 51 | 705, 780, 585 |

The gain did not show with the servers and devices confined to 12 cores: ce4eec5 gave 675, 670 and 754 between the peers' runs,
and 471d233 had given 643 to 702 some hours earlier.

## Signature libraries

`experiments/signature-libraries`, in µs per signature with distinct keys. Each figure is the least of 200 on a busy machine.

| Batch size | 1 | 4 | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- | --- |
| ed25519-zebra on dalek's AVX-512 backend | 25.4 | 19.9 | 16.7 | 16.8 | 14.5 | 13.6 |
| commonware-cryptography-curve25519 | 15.5 | 20.9 | 10.0 | 7.3 | 5.2 | 4.7 |

The default build has neither: it uses zebra on AVX2, because the AVX-512 backend has shown no gain end to end.
commonware also decompresses points in eight lanes. In the relays it took 159 µs per message, against 336 for zebra on
AVX2. Its authors rate it as alpha, and nothing checks again what it accepts, so it is behind the relay setting
`ifma_signature_verification`, which is off. Audits never use it. It prefixes each message with the length of a namespace,
which is why every signed message now starts with a zero byte.

`ed25519-simd` reports 4 µs, but has no run-time dispatch. For X25519, graviola took 22.7 µs and dalek's Edwards
multiplication 24.9, against about 25 for AWS-LC. No multi-buffer X25519 crate was found.

## What did not help

Except for LTO, these are single runs on a busy machine, where identical code varied by 15%. Only a large gain would have shown.

| Attempt | Messages per core-second: without, with |
| --- | --- |
| Transparent huge pages for the heap | 628, 592; side by side and without purging 553, 469 |
| glibc's allocator; jemalloc | 628, 610; 628, 541 |
| TCP only between relays | 628, 628 |
| Fat LTO with one codegen unit (idle machine, five runs each; the build takes 311 s and not 130) | 669, 658 |

- **256 idle circuits per client** cut the key agreements from 4.68 to 4.45 per message. Only the benchmark's senders
  write to that many mailboxes, so it was withdrawn.
- **Pauses by the rate of all events** raised the empty poll to between 720 and 1,520 µs, from 580 and 760. Eight waiting
  clients look busy, as [before](poll-cpu.md#wrong-guesses). Only fragments count now.

## Not built

- **A receipt as the tombstone** would save a third of Ed25519 at most, about 110 µs. But each holder's receipt
  differs, and anti-entropy needs equal bytes: digests would never match, and two peers could not corroborate each other
  for a relay without the fragment.
- **One signature by the receipt key over all n payees** avoids that. A tombstone record would grow from 128 to at least
  176 bytes and a receipt by about 50. The client would sign again whenever another holder answers, and a late holder
  would need both forms. That is too much for at most 8%.
- **Pushes without repeated manifests** would save an estimated 7%. If the relay that must send the manifest has failed,
  delivery would wait for a timeout, where any k pushes suffice today. Cover would have to imitate each form.
- **Holding an acknowledgement for the next put's commit** could halve the commits of a lightly loaded relay. The pauses
  of a poll already use the whole margin of the client's hedge timer.

## Is the method fair?

The peers had 4,096 messages in flight, 16 recipient connections and more cores than processes. Here there are 192 messages,
10,000 connections, and 16 busy processes on three cores. Each difference favours the peers, but larger batches do not close
the gap. With a window of 768, hedges postponed to 2 s and pauses of 12 and 24 ms, commits fell from 0.44 to 0.12 per message,
and the relays' cost only from 1,598 to 1,320 µs. The second run was on a busier machine; scaled by the time of X25519 it is
about 1,160. On the idle machine, a window of 384 gave 835, 739 and 742, which is no gain.

Seven sends in ten need a new circuit, which is more than a phone with a few contacts needs, but one run with 16
senders gave only 722. In the other direction, the figure omits polls, lease renewals, token issuance and settlement.

## Floor

| Work per message | µs |
| --- | --- |
| 15 Ed25519 verifications in large batches | 270, or 80 with the alpha library |
| 4.7 X25519 agreements | 115 |
| RSA, hashes and AES-GCM | 130 |
| Store, with large commits | 95 |
| Socket calls, with large batches | 155 |

That is 765 µs with no other code at all, or 1,300 messages per core-second, and 1,750 with the alpha library.

## The empty poll

On 12 busy cores, the guard and middle took 620 µs and the three storage relays 335. Of the latter, the store had 3 µs and
AES-GCM 17. A third of the total was in the three kernel functions to which wake-ups are charged. Nothing in the middle's
or the storage relay's own code is worth removing: the cost is that of waking them.

## Wrong guesses

- That the load generator's emulated sockets were counted as server CPU. `capacity` uses plain ones.
- That an allocator which reuses the last freed block would keep buffers in the cache. With jemalloc, allocation and copies
  had about the same share.
- That fewer copies would remove most of that share. What remains has no caller above 8 µs per message.
