# A suspected regression in `capacity`

## Problem

On an overloaded machine, `capacity` gave 380 to 470 messages per core-second, against 650 to 790 for 989ba4b. An empty poll on a
new connection took 720 µs against 565.

## Method

989ba4b and 5ca0824, both with link-time optimization, ran alternately under `perf record`, with `--seed 7 --deletion-timeout-s 0`.
The load average was about 75 to 130 on 32 cores, so only the comparisons are meaningful. Pairs 3 to 5 had 25,000 tokens and their own
network namespace, whose counters give the packets. 5ca0824 still has the [shared commits](store-batching.md) that f0af283 withdrew.

## Messages

The rows are sorted by the CPU time that the scheduler gave the servers, of their 3 cores. The efficiency in parentheses excludes
the deferred receipt verification. Work is per message, and packets are UDP datagrams plus TCP segments.

| Build | Pair | Server cores | Messages/s | Messages per core-second | Puts | Commits | Cells | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 989ba4b | 1 | 2.48 | 1,305 | 513 | 5.04 | 0.49 | 41.3 | |
| 5ca0824 | 5 | 2.45 | 1,431 | 539 (571) | 5.02 | 0.49 | 40.2 | 24 |
| 989ba4b | 2 | 2.24 | 1,034 | 446 | 5.07 | 0.76 | 41.3 | |
| 989ba4b | 5 | 2.10 | 1,058 | 485 | 5.05 | 0.82 | 41.2 | |
| 989ba4b | 3 | 1.68 | 824 | 473 | 5.17 | 0.86 | 42.3 | 28 |
| 5ca0824 | 2 | 1.61 | 532 | 311 (324) | 5.29 | 1.10 | 42.0 | |
| 989ba4b | 4 | 1.54 | 710 | 448 | 5.12 | 1.26 | 41.6 | 28 |
| 5ca0824 | 1 | 1.44 | 538 | 351 (367) | 5.32 | 1.25 | 42.2 | |
| 5ca0824 | 4 | 1.41 | 538 | 356 (373) | 5.33 | 1.01 | 42.8 | 33 |

Three further runs, one of them the other half of pair 3, had 2,000 mailboxes, 6 s and stores in tmpfs. 5ca0824 gave 405 with 1.04 cores
and 499 with 1.29, and 989ba4b gave 354 with 1.20. No run had a violation other than the late deletions that the timeout of 0 causes.

- **With 2.5 cores the builds are equal**, in one run each. The relays' samples were 1,670 µs per message against 1,860 for 989ba4b.
- **With 1.5 cores 5ca0824 is about 25% less efficient**, in three runs against two. Its median send took 260 to 290 ms, senders hedged
  more, and fewer cells shared a packet. The added samples are in the kernel and in many small functions. The cause was not isolated.
  A candidate is the devices' CPU, 3.0 to 3.6 ms per message against 2.5 to 2.7: Linux's autogroup scheduling gives the devices and the
  servers one share of an overloaded machine.
- **Deferred receipt verification** is 100 to 150 µs per message, or 4 to 6%. It is not an additional count: 989ba4b verifies the
  same receipts during the run.
- **Idle cost**, which includes the relays' and validators' probes, was a median of 0.105 cores against 0.08. The difference is 1 to 2% of a run.

## Empty polls

| Poll, six runs | 989ba4b, median and range in µs | 5ca0824 |
| --- | --- | --- |
| First | 1,405 (1,350 to 1,630) | 1,640 (1,370 to 1,780) |
| New connection | 950 (845 to 1,010) | 1,040 (960 to 1,245) |
| Resumed | | 725 (695 to 865) |

Three profiles of each build, scaled by their Curve25519 samples, also differ by 11%, so this increase is probably real. Two kernel functions
for context switches and wake-ups add about 23 µs. No other function adds more than 8 µs.

## Suspects that were not confirmed

| Suspect | Evidence |
| --- | --- |
| Duplication without loss | No receive buffer overflowed. At about 230 messages/s, a message took 37.6 packets against 38.5 for 989ba4b |
| Zeroing or allocation per `recvmmsg` | The buffer is allocated once per socket |
| Ticket derivation | All hashing in a poll took 28 µs against 18 |
| Hashes per put or tombstone | All hashing took 62 µs per message against 56 |
| Whole-page writes | A commit writes only the changed slots. Kernel time was 516 µs per message against 532 |

No code was changed, because no cause was larger than the noise. The comparison needs to be repeated on an idle machine.

## A delay in the emulation

By its code, the emulated socket queues every datagram between relays until the next `poll_receive`, even with a delay of zero. A paced relay
therefore sends it after its pause, whereas a real one sends it before. Both builds do this, but the longest pause has grown
from 12 to 25 ms. The effect was not measured. It was left, because a fix in one build would invalidate the comparison.

## rnostr at an equal p99

**The target, rnostr's messages per core-second at an equal p99, is missed by a factor of about four.** These runs shared the machine and its disk with
other work, at a load average of 50 to 300, and Gullwing was built without link-time optimization. Contention lowers its rate and so its
batches, which costs it more than rnostr, whose batches are 100 ms long.

Both systems had the same three cores and 10,000 mailboxes, and ran alternately. Each lowered the rate of an open loop until its p99 from send to saved was
within 250 ms (`capacity --max-p99-ms 250`). A cell has the messages per core-second at saturation, then the best of an open loop within that limit.

| Commit | Gullwing | With IFMA verification | Three rnostr 0.4.8 relays |
| --- | --- | --- | --- |
| 1e66e55 | 769; 590 | 788; 445 | 3,352; 2,490 |
| 1e66e55 | 202; 156 | 361; 361 | 2,393; none within the limit |
| 11f64a2 | 721; 424 | 768; 687 | 2,516; 1,721 |
| 11f64a2 | 515; 400 | 381; 335 | 2,598; none, and 1,499 at 276 ms |
| 11f64a2 | 398; 310 | Not run | 2,266; none before a server failed to start in time |

Only simultaneous runs compare Gullwing's builds. In three rounds on five shared cores, 22bcc0f gave 272, 263 and 207. 11f64a2, which has the
[shared commits](store-batching.md#shared-commits-with-a-fixed-delay) and changes to forwarding and hedging, gave 321, 304 and 213. With IFMA it gave 356, 309 and 262.
IFMA cuts the receipts' verification from about 90 to 30 µs per message.

The target is below this protocol's floor. rnostr takes 400 to 580 µs per message. Gullwing's ten signatures, 4.7 key agreements, RSA, hashes and AES-GCM take about
450 µs, or 300 µs with IFMA, before any packet or commit.

Several open loops had a p99 of 1 to 4.7 s, as did some of rnostr's. In one, the relays got one of their three cores. In another, a
concurrent `fdatasync` never took over 20 ms and no put was hedged. That one was not traced. No profile showed a burst of replication.
