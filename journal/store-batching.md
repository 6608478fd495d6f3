# Batching at the storage relay

## Problem

The targets were 0.4 of 989ba4b's storage CPU in the rollover, and rnostr's messages per core-second at an equal p99.
**Both were missed.** All runs below shared a 32-core machine with a load average of 27 to 170, where identical `capacity`
runs differed by 20% or more.

## The prototype

`experiments/roofline` is a message path without retransmission, admission control or replication. `run-series` runs it, and
`results/` has the raw figures. Each cell has three runs at a load average of up to 93, in µs per message.

| Variant | µs |
| --- | --- |
| With the relay's cryptography and store pattern | 1,131, 1,023, 974 |
| With every change | 452, 409, 372 |
| Without leaving receipt signatures to the audit | 579, 634, 575 |
| Without a hash-based manifest signature | 539, 605, 481 |
| Without X25519 in eight IFMA lanes | 540, 537, 572 |
| Without contiguous writes | 472, 458, 445 |

The three largest gains stay out of the product. The first weakens the audit, and the other two are cryptography of our own:
a Winternitz signature that verifies in 4.8 µs, and a ladder that takes 4.2 µs per point instead of 24.

## Changes

Relay CPU seconds for 1,727 polled messages on 24 relays. The five variants of each column ran at the same time. The second
row also has the transport changes up to fd66ee1, and omits about 0.2 s of deferred receipt verification.

| Build | Run 1 | Run 2 | Run 3 | Outcome |
| --- | --- | --- | --- | --- |
| 989ba4b | 17.48 | 20.70 | 21.89 | |
| All changes | 15.45 | 18.14 | 18.65 | |
| Without shared commits | 15.32 | 18.75 | 19.75 | Withdrawn, and later [replaced](#shared-commits-with-a-fixed-delay) |
| Without contiguous slots | 15.70 | 17.87 | 18.71 | Kept, without a measured gain. This store is small and its commits have one put; a fragmented, busy store was not measured |
| Without recent slots in memory | 15.35 | 17.65 | 18.50 | Withdrawn (`experiments/recent-slots.patch`) |

**Puts in batches of 8 ms** apply only above 125 commits per second. At half of `capacity`'s rate they cut the commits per message from
3.25, 2.78 and 2.89 to 2.38, 2.03 and 1.57. The effect on CPU was within the noise: 281, 268 and 267 messages per core-second without them,
and 232, 259 and 352 with them.

**Receipt signatures** are verified when they are claimed. A signature takes 65 µs by itself after a sleep, 25 µs in a batch of 16,
22 in one of 256 and 17 in one of 4,096. The relay uses 256, because 4,096 would block it for 70 ms. By calculation that saves 0.2 ms per
message on a lightly loaded relay and almost nothing on a saturated one. `capacity` adds the cost to its result.

### Shared commits revealed cover

Acknowledgements waited for a put's commit (`experiments/shared-commits.patch`), with the same rule for cover.

| An acknowledgement waits until | Result |
| --- | --- |
| 500 ms after the last commit | A client that acknowledges one envelope at a time took 500 ms for each |
| 500 ms after the last put | `shared-guard --population following` recognized cover with probability 0.99, against 0.51 without the wait |
| 500 ms after its own arrival | Not built. The next real push would release it, and a cover push would not |

**Wrong guess: that one rule for both kinds is enough.** A real push follows a put, and cover does not, so any timing that depends on puts separates them.

## Result

| `capacity`, 5 s and 2,500 mailboxes | Messages per core-second, saturated | At half the rate |
| --- | --- | --- |
| 989ba4b | 791, 670, 747 | 503, 367, 374 |
| 670ce24, alternated with it; the first run under `perf` | 647, 657, 594 | 413, 400, 376 |
| fd66ee1, at twice the load average | 394, 404, 471, 279 | 232, 259, 352, 176 |
| rnostr, one run just before the last of those | 2,192 | 1,489 at a p99 of 226 ms |

So no gain was shown at saturation, and a loss is not excluded. In profiles scaled by their X25519 samples, the storage relays' cost
fell by about 5% including the deferred verification. In a rollover of 32,000 devices, run at the same time as 989ba4b on an overloaded
machine, their samples fell by 4%.

The remaining profile is flat. X25519 and Ed25519 are 30% of a storage relay in both workloads, and other cryptography 6 to 13%. That
alone is about the whole target. No identified caller of the allocator or of `memmove` has more than 0.7% of the relays' samples.

With `burst.toml` on one core, three times the load delivered 73% and 71% of the first load's messages within 25 s. The devices were
starved too, with a lag of 1.5 s in the run that recorded it. Within 27 s, this build delivered 1,188 and 1,118 at that load, and 989ba4b 979 and 1,248. Admission
control was not changed.

## Not built

- **Verifying an authorization only if the mailbox has a fragment** would remove most Ed25519 from a rollover. But whoever has the contact
  link could time many invalid fetches, and so learn when the mailbox is emptied.
- **dalek's AVX-512 backend** took 19 µs per signature instead of 28 in a batch of 3, and 15 instead of 20 in one of 256. That is an estimated 4% of a storage relay.
- **AWS-LC for single signatures** took 31 and 39 µs, against 40 for the present library.
- **An authorization inside the key agreement.** The channel's key would be the address plus a random multiple of the base point, which the
  relay checks with one fixed-base multiplication. That saves an estimated 20 µs of 50, or 3% of a rollover's relay CPU, for a construction of our own.
- **Leaving only an address's first authorization unverified while its mailbox is empty** limits the timing leak to one sample. But an invalid
  authorization could then never be refused, since the refusal would show that the mailbox has a fragment.
- **Holding every put for 10 ms** would save an estimated 4% of a rollover's relay CPU, and exceed its latency target.
- **Slower idle blocks.** The validators take a constant 0.1 cores. That is 3% of `capacity` and nothing of a fleet, and every consensus timeout follows the block delay.

## Shared commits with a fixed delay

A profile of 22bcc0f, in percent of the storage relays' samples, on a machine with a load average above 100:

| Part | `capacity`, not saturated | Rollover of 24 relays |
| --- | --- | --- |
| `fdatasync`; other file calls | 17; 4 | 10; 2 |
| Ed25519; X25519 | 10; 7 | 16; 14 |
| RSA, hashes and AES-GCM | 11 | 7 |
| Sockets and wake-ups in the kernel | 13 | 13 |
| Allocation and copies | 11 | 9 |
| Replication | 0 | 0.2 |

A commit takes about 200 µs of CPU in this virtual machine. It sleeps three times: for the data, for the inode of an ext4 without a journal, and for the flush.

**The answer to an acknowledgement is now sent 80 ms after its arrival, whenever its commit ran.** The write shares any put's commit
of the first 40 ms, and otherwise gets its own. So the commit depends on puts, and nothing that a guard sees does. Both delays are multiples
of the interval at which a storage relay reads polls. By the old code's logic, a relay that paused between polls answered cover one pause
later than a real acknowledgement. The simulator has no pauses and could not show that, and the fixed delay removes it too.

`shared-guard --seed-count 2 --pair-count 20 --epoch-count 4` recognized cover with probability 0.50 for following clients and 0.51 for polling ones.
If a commit takes longer than 80 ms, the answer again follows it, and cover imitates the last commit's duration as before.

Two changes landed with it. A relay that is busy with puts sleeps until its next batch, instead of waking every 2 ms. And up to four puts join
the signature equation of their iteration's authorizations. Neither was measured by itself.

| Measure | Without the three | With them |
| --- | --- | --- |
| `capacity`, commits per message at half the rate, alternated | 2.22, 1.29, 1.68 | 1.52, 1.19, 1.32 |
| The same, saturated | 0.73, 0.59, 0.48 | 0.73, 0.43, 0.40 |
| Messages per core-second in those runs | 499, 558, 623 | 501, 573, 527 |
| 2,819 polled messages on 24 relays, both builds at once: samples in `fdatasync` | 1,571 | 1,352 |
| Their relay CPU, s | 42.5 | 42.1 |

**The gain in CPU is about 1%, and within the noise.** The wrong guess was that half of a lightly loaded relay's commits were for acknowledgements.
Most messages go to a few busy mailboxes, whose acknowledgements already arrived together.

The second build's `capacity` runs also had up to 0.1 fetches per message, in the proportion of subscriptions that start late. The cause was not found, and they were gone at 1e66e55.

| Attempt | Result |
| --- | --- |
| A commit with `RWF_DSYNC`, or on 4 kB folios | 214 to 225 µs, against 214 and 231 |
| `O_DIRECT`, with `fdatasync` or `O_DSYNC` | 199 to 210 µs, and every later read would go to the disk |
| AWS-LC for 1, 2 and 3 signatures with cold caches | 64, 54 and 52 µs each, against 71, 58 and 48. With warm caches 44, against 45, 39 and 35 |
| Receipt batches of 1,024 and 4,096 | 20.3 and 20.0 µs per signature, against 21.9 for 256 |
