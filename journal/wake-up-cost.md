# The cost of a wake-up

## Problem

[Most of a relay's CPU time](cost-by-role.md) is outside cryptography and the store, and a poll cost 2.4 ms on lightly
loaded relays. Those now cost a fifth less. **The cost of a busy relay did not fall.**

Everything was measured on 8 cores of a 32-vCPU AMD EPYC virtual machine, while builds loaded other cores and the disk.

## Floor

`experiments/wake-up-floor` passes one datagram around 12 processes. CPU per wake-up, in three runs:

| Forwarder | µs |
| --- | --- |
| Blocking read | 16, 45, 47 |
| `epoll` | 16, 46, 49 |
| The same with a timeout | 17, 43, 52 |
| The same with a second read that finds nothing | 16, 17, 50 |
| Tokio | 18, 21, 48 |
| Tokio, all on one core | 18, 20, 24 |
| `epoll`, and reading 256 adjacent cache lines | 21, 21, 56 |
| The same with each line on its own page | 42, 44, 66 |
| The same lines in huge pages | 30, 33, 68 |

There are two modes, about 17 and 47 µs. The second is probably the wake-up of an idle virtual CPU. Tokio, timeouts and
empty reads add almost nothing. The first access to a page adds about 100 ns.

## What a relay adds

Counts from callgrind, at one packet per wake-up:

| | Storage, per empty fetch | Guard and middle, per packet |
| --- | --- | --- |
| Instructions | 31,000, and SHA-256 | 21,000 |
| System calls: `epoll_wait`, reads, sends | 1.3, 2, 1 | 0.9, 1.8, 1 |
| Allocations: Rust, AWS-LC | 8.5, 4 | 6.4, 2.3 |
| Clock reads | 12 | 8 |

With warm caches that should take about 5 µs, but a fetch takes 50 to 90. The kernel has 43% of that, half of it in two
functions of the scheduler. No user function has more than 2.3%, and `pthread_once`, a few instructions here, has 0.8%.
So the cost appears to be the first access to each page of code and data. There are no hardware counters to confirm it.

## Timers

An idle relay made 12 calls of `epoll_wait` a second, and now makes under 3. Tokio wakes twice for a timer of 250 ms,
because it moves the timer to a finer level of its wheel.

288 relays with one poll per relay and second. A quarter of them ran each row, in each of two runs:

| Change, cumulative | Wake-ups per relay and second | CPU, µs per relay and second |
| --- | --- | --- |
| None | 28.5, 28.2 | 2,781, 2,708 |
| The admission controller samples every 2.5 s until it has seen 32 events | 23.0, 21.3 | 2,524, 2,287 |
| A tick shares the next input's wake-up, unless a peer owes an answer | 19.1, 20.1 | 2,190, 2,263 |

What remains matches a poll's 11 packets and the 8 timers of the emulated delay.

A controller with no timer at all failed the admission test: a relay that is starved before its clients arrive must refuse them.

## Pauses

Pushes waited 12 ms at the middle and at the guard even at half of capacity. In one variant they wait 4 ms on a fast network, and
up to 12 as the thread returns later from its pauses. That delay was about 0.3 ms at half of capacity, and 0.5 to 1.6 ms at saturation.

Alternated runs of `capacity` with three server cores and 2,000 mailboxes. Latencies are at half the rate, in ms.

| Pauses | Messages per core-second | Saved p99 | Delivered p50 | Delivered p99 |
| --- | --- | --- | --- | --- |
| Pushes 12 ms | 653, 644\*, 584 | 43, 54, 32 | 27, 32, 26 | 55, 65, 47 |
| Pushes 4 to 12 ms | 738, 692, 528\* | 44, 119, 127 | 19, 29, 38 | 45, 151, 81 |
| Pushes 12 ms, files in memory | 523\*, 775, 716 | 11, 25, 26 | 6, 24, 23 | 12, 41, 40 |
| Pushes 4 to 12 ms, files in memory | 699, 737, 674 | 24, 29, 62 | 15, 15, 16 | 28, 33, 75 |
| Pushes 12 ms, an earlier series | 875, 895, 738, 669 | 26, 30, 35, 35 | 24, 26, 26, 25 | 40, 46, 47, 49 |
| Sends and pushes 2 to 8 ms | 921, 729, 710, 717 | 41, 42, 38, 60 | 20, 18, 16, 23 | 42, 42, 37, 53 |

\* The servers were not saturated; the run with 523 reached only 356 messages a second. The causes were not examined.

That variant lowers the median delivery by about 8 ms. Its effect on p99 is **not established**: three of its six runs
had a long tail, also in the saves, whose pauses it does not change. It may cost 5% at saturation. With files in memory
it had 0.8 to 0.9 commits per message, against 0.6 to 0.7. It was **withdrawn** (`experiments/adaptive-push-interval.patch`)
when [an idle machine](profile-guided-build.md#result) showed a longer tail too.

Longer pauses for sends (`experiments/adaptive-send-interval.patch`) saved 19% on the senders' guards and middles, but nothing
measurable in all, and exceeded the saved p99 of 38 ms.

## What did not help

`experiments/paired-relays` runs two variants on the halves of one network, and then swaps them. The table has CPU per cell,
relative to the unchanged relay. Repetitions differ by up to 15% for storage, and 2% in the other columns. Saturated recipients'
guards are omitted, because their cost depended on which had the busiest mailbox. The patch now draws recipients evenly.

| Variant | Poll: guard and middle | Poll: storage | Saturated: senders' relays | Saturated: storage |
| --- | --- | --- | --- | --- |
| Code copied into huge pages | 1.06 | 1.04 | 1.03 | 1.05 |
| Heap in huge pages | 1.02 | 1.02 | 0.99 | 1.08 |
| The same without purging | 0.98 | 0.90 | 0.99 | 1.07 |
| jemalloc | 0.99 | 1.01 | 0.97 | 0.94 |
| glibc's allocator | 1.00 | 0.90 | 1.02 | 0.97 |
| Last freed block first (`experiments/allocator-switch.patch`) | 0.97 | 0.91 | 0.96 | 0.92 |
| The same, finished (`experiments/block-cache.patch`) | 0.99 | 1.04 | 0.97 | 1.07 |

The block cache also saved 3% and 5% on the lightly loaded relays. About 3% does not justify an allocator's unsafe code.

Not built:

- **`recvmmsg` and `sendmmsg`.** All UDP reads are 3% of the samples. Half of a send's cost in a poll is the wake-up of its receiver.
- **Segmentation offload.** A poll sends each peer one packet, and a burst already takes one write on a link.
- **Polling the event loop's rare sources only when they are woken.** They are about 2% of a poll.

## Link timeout

A link's attempt was replaced every 5 s, so none could finish at a round-trip time over 2.5 s. The timeout now grows with
the duration of the relay's handshakes, to 13 s. Only a unit test covers this, and attempts still have no backoff.

## Wrong guesses

- That system calls or Tokio separate the relay from the floor.
- That huge pages would remove the cost of first accesses, as they do half of it in the bare forwarder.
- That the first paired result of the block cache, 8%, was above the noise.

## The rollover window

A profile of 30 relays at 1,560 polls and 87 sends a second, with `--unshared-packets`, before the changes that made polls cheaper (1789a82). It is one run of 15 s on a busy machine.

| Work | Share of the relays' samples | Can it go? |
| --- | --- | --- |
| X25519, Ed25519, hashes and AEAD | 33% | Only with fewer operations per poll |
| Sending packets, and interrupts | 15% | Only with fewer packets. `sendmmsg` would save the system call's entry, an estimated 2 points |
| Receiving, `epoll` and pauses | 7% | Only with longer pauses |
| Writes and `fdatasync` with its thread | 9% | An estimated 1 point with `fdatasync` on the event loop, which a slow disk would then stall |
| Allocation and copies | 9% | In part |
| All else | 27% | No function has over 1% |

The first four rows are the floor of that protocol, so the relay was within a factor of 1.6 of it. The relays that forward sends had 8% of the samples, so their 14 wake-ups per send were left as they are.
Two machines of the fleet had the same flat profile, with 3% more for [placements and scans of the directory](slow-relays.md#stalls-of-all-relays-at-once). The scans are gone, and that gain was not measured.

**Wrong guess: the allocator returns memory and faults it in again.** With `MIMALLOC_PURGE_DELAY=-1`, the relays had 30,100 page faults in the window in place of 34,800, and the same CPU time, in one pair of runs.
The faults come from growth.
