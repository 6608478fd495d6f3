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
| Without shared commits | 15.32 | 18.75 | 19.75 | Withdrawn: see below |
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
