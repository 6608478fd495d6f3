# Server CPU per delivered message

## Problem

The target is 4,000 messages per server core-second (250 µs each), and [the first study](relay-cpu.md) ended at 327.
**The target is still missed**: about 620 (1.6 ms) on a busy machine, with a changed method.
[cost-by-role.md](cost-by-role.md) continues it.

## Roofline

| Public-key work per message | Count | Best batched cost, µs |
| --- | --- | --- |
| Ed25519: a manifest, a tombstone and a receipt at each holder | 15 | 195 with AVX-512, 270 without |
| X25519: six for each new circuit, which 73% of the sends need | 4.4 | 110 |
| RSA with exponent 3 (estimated) | 5 | 30 |

That is 335 µs before any packet or disk write, so no implementation of this protocol reaches 4,000. Each row follows
from a promise. Holders distrust each other, so each verifies. One bad leaf voids a claim, so no receipt goes
unverified. No key may appear on the circuits of two addresses, so circuits cannot be resumed across them.

The saturated relays' profile is flat:

| Part | Share | Part | Share |
| --- | --- | --- | --- |
| Ed25519 (AVX-512), 40% of it point decompression | 16% | Socket calls, mostly TCP writes | 17% |
| X25519 | 9% | Store and its system calls | 10% |
| AES-GCM and hashes | 8% | Allocator and copies | 11% |
| RSA | 2.5% | The rest, with no function above 1% | 26% |

## Changes of method

These are no gain of the product, and figures from before and after them are not comparable.

- The servers get three cores and the devices the rest, so the servers saturate, as the peers did. Commits fell from
  about 3 per message at half the rate to 0.5, and the same build gives 350 at half the rate and 620 saturated.
  Most of the step from 327 is therefore probably method.
- The closed loop bounds unsaved messages as well as undelivered ones. Delivery needs only three relays, so the queues
  of the other two grew until senders hedged: 10.5 puts per message with a window of 512.
- The window is 192 and not the peers' 4,096, which here would be two seconds of queueing and a hedge of every put.
- While a hedged copy waits for anti-entropy, recipients are stopped and only relays are counted. Lease renewals and
  idle validators had made that wait cost 25 CPU seconds, against 34 for the traffic. It now costs 1.9 against 28.

The figure omits token issuance, lease renewals, settlement, and the four-minute rounds of groups that have only
tombstones. It contains almost no cover traffic.

## Changes of product

A 32-vCPU AMD EPYC virtual machine, with 12 cores reserved and a load average of 55 to 130 on the others. The same
variant gave 522 to 605 at different times, so **only the first table's difference exceeds the noise**. These runs have
a window of 128, last 4 s, use the AVX-512 backend, and end 2 s after the last delivery even if a hedged copy remains.

| Alternated, one binary | Messages per core-second | Cells per message |
| --- | --- | --- |
| All five changes off | 524, 567, 551 | 50 to 51 |
| All five on | 681, 658 | 46 |

| One change off, one run each | Messages per core-second | Cells per message |
| --- | --- | --- |
| None (with `fdatasync` on a second thread, as in each row) | 522 | 47.1 |
| RSA exponent 3 | 511 | 47.1 |
| The middle holds a send's replies and an envelope's pushes | 501 | 48.8 |
| A subscription batches its acknowledgements | 499 | 47.8 |
| Acknowledgements omit the authorization | 504 | 47.5 |

| Commits | Saturated | At half the rate | Saved p99 at half the rate, ms |
| --- | --- | --- | --- |
| On a second thread | 529, 605, 593 | 304, 358, 329 | 76, 69, 58 |
| On the relay's thread (chosen, and [later removed](bugs/stalled-sync-loses-claim.md)) | 616, 619, 579 | 344, 361, 326 | 46, 44, 46 |
| On a second thread, 5 ms apart (`experiments/commit-interval.patch`) | 541, 670 | 321, 383 | 80, 57 |

The relay's thread was chosen for its latency, which two later runs (80 and 79 ms) did not confirm. The final code gave
39, 40 and 69 ms with a window of 96, and 65 ms with the defaults. The target is 38 ms.

The client also verifies a manifest's signature once instead of five times, and no longer repeats the subgroup checks
of a stored contact's keys. Neither was measured by itself.

## Why each change is safe

- **Exponent 3.** The known attacks on a small exponent need unpadded or related plaintexts, a verifier that parses
  PKCS #1 v1.5 loosely, or leaked bits of the private key. Tokens use PSS, which AWS-LC verifies in full. A key lasts
  one epoch, and a forgery could take storage and escrow but reveals nothing about a user. The price is conformance:
  FIPS 186 requires an exponent above 2^16, so a certified hardware module may refuse the key.
- **No authorization in an acknowledgement.** The relay uses the one that it verified on the same channel. That
  signature covers the channel's binding, and only its two ends have the keys. The tombstone is still verified against
  the authorized address. In a small rollover run, 6 of 2,607 acknowledgements had to be repeated in full.
- **Held replies and batched acknowledgements** change only timing, by rules that are the same for all clients. A dead
  holder delays the other replies by 25 ms.
- **`fdatasync` on the relay's thread** leaves the order of write, synchronization and answer unchanged. A slow disk
  would delay forwarding, so the relay now always uses a second thread.

## Rejected

- **A receipt preimage as the tombstone.** Built and withdrawn (commit "Cut the public-key work of a delivered
  message"). `(preimage[0], Q)` has a signature's length and costs one hash, and five acknowledgements then fit one
  cell. But the sender knows it too, and could erase a saved message through any member of the group.
  `a_sender_tombstone_at_other_members_erases_no_copy` now covers that path.
- **Not verifying a tombstone on an authorized channel.** A recipient could erase some copies with a signature that
  the other holders reject. The defect could then never be repaired, which keeps the group's rounds overdue and can
  block a retirement, for the price of one token.
- **One signature for several receipts** needs one key for several envelopes, and audits publish that key.
- **dalek's AVX-512 backend** (`--cfg curve25519_dalek_backend="avx512"`): 622 and 592 against 592. Three more runs of
  that series were stopped while they waited for anti-entropy. The roofline predicts 5%, so it is worth repeating on a
  quiet machine.
- **A tombstone for a hedged copy from the recipient.** With five pushes it cannot know of a sixth copy, and asking
  would cost every message a request. Anti-entropy erases it within about a minute.

Not built, at an estimated 2% to 4% each: one signature for several tombstones, several acknowledgements in one
request, one slot read per acknowledgement instead of two.

## Wrong guesses

- That saturation would leave mostly cryptography. It is a third, and each cell still costs more than ten times the
  1.2 µs of a busy link, probably in cache misses: 24 processes and 10,000 connections share three cores.
- That every send had a spare put. The sixth put was a timer hedge that the benchmark's own queues caused.
- That holding replies would save four cells per send. A paced middle already combined most of them.

## On an idle machine

Three alternated runs with the same flags. Commit 12b690f saturates the servers and has none of the product changes. It
still counts idle recipients and validators while a hedged copy waits for anti-entropy, so only the figures without that wait
compare the products.

| Commit | Messages per core-second | The same without the wait for deletion | Empty poll, µs | Saved p99 at half the rate, ms |
| --- | --- | --- | --- | --- |
| 12b690f | 280, 253, 286 | 479, 426, 453 | 940, 939, 1,031 | 113, 67, 64 |
| 5bd069c | 584, 677, 630 | 613, 706, 660 | 785, 860, 910 | 29, 39, 36 |
