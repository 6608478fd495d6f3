# The tails of sends and polls under loss and outages

## Problem

At 003a593, poll to delivered had a p99 of 1.9 s in `rollover-bursty.toml` against a target of 1.5 s, and the sends' p99.9 was at its
limit of 1,000 ms. In `relay-outage.toml` the polls' p99.9 had risen from 13 to 27 s. In `drop-forwarding.toml` the sends' p99 never returned to normal.

## Method

Real-time runs were void on a machine with a load average of 200 to 500. `experiments/latency_replay.rs` replays a workload's schedule
with the production relay and client on simulated time, in 90 CPU seconds. A temporary log of every attempt, reply and timeout gave the
cause of each slow operation. The replays had about half the devices and messages. Their p99 of sends and polls in the bursty workload was 3 to 10% below
that of the earlier real runs.

For `rollover-lossy.toml` it gave 526 / 702 ms before any change, where real runs had given 647 / 894 and 883 / 1,336. That miss was
therefore probably a lack of CPU time in those runs.

## Bursts of loss

One replay each of `rollover-bursty.toml`, with about 9,000 sends and 6,000 deliveries. Times are in ms. Runs with the same code for sends
differ by up to 35 ms at the p99 and 90 ms at the p99.9.

| | Variant | Send p99 / p99.9 | Poll p99 / p99.9 |
| --- | --- | --- | --- |
| 1 | Before | 668 / 887 | 1,754 / 3,174 |
| 2 | 1, and relays duplicate and retransmit every cell of a poll | 683 / 899 | 1,113 / 1,413 |
| 3 | 1, and they do so only for fragments | 691 / 902 | 1,665 / 2,577 |
| 4 | 1, with a tail probe after the parity, and reordering not counted as loss | 667 / 789 | 1,599 / 2,321 |
| 5 | 4, and a fetch's timer restarts at the loss, not at its own expiry | 680 / 762 | 1,548 / 2,487 |
| 6 | 4, and a lost acknowledgement not counted as loss | 661 / 854 | 1,450 / 2,244 |
| 7 | 6, and a probe as soon as arriving responses extend a timer | 666 / 781 | 1,428 / 1,969 |
| **8** | **6, and relays retransmit fragments** | 668 / 780 | 1,291 / 2,164 |
| 9 | 7 and 8 | 646 / 781 | 1,273 / 1,750 |

- **The largest cause for polls was the rule that a loss on the link restarts a timer.** Jitter reorders nearly every page, which counted as a
  loss. And one outage of a guard drops both its acknowledgement to the client and the cell that it forwards, so the client waited a second
  timeout for a request that was gone.
- **The sends' p99.9 was a flight that was lost together with its parity**, because 13% of the outages last 20 ms. It waited for a timeout and a
  probe. A second parity would cost 1 kB per send, and a later one would raise the p99 under independent loss. The tail probe has no payload.
- Row 2 is the fastest, but has about 3.6 times the packets for every empty poll. Row 8 adds an acknowledgement per packet with fragments, and only
  while the relay sees loss. Its replay took the same CPU time as row 6, which excludes system calls.
- Row 7 gains nothing at the p99, and would add probes on slow links. `experiments/poll-repair-variants.patch` has rows 2, 3 and 7.

Three real runs each of ce41352, at full size on a quiet machine, confirmed this:

| Workload | Send p99 / p99.9 | Poll p99 |
| --- | --- | --- |
| `rollover-lossy.toml` | 542 / 641, 533 / 609, 572 / 689 | 1,264 to 1,283 |
| `rollover-bursty.toml` | 684 / 820, 680 / 860, 659 / 817 | 1,300 to 1,405 |

With the relays' UDP buffers at 208 kB there is one usable run under loss, of the bursty workload at half size on a busy machine. It had a lag of 14 ms, and gave 791 / 923
and 1,415 ms. Two thirds of its sends above 800 ms fell within the same 6 s, which suggests the machine, but does not exclude the buffers.

## Polls after an outage

A message can be saved without a fragment at the three relays that a routine poll asks: while they are cut off, and just after a
partition has healed, when returning middles and the sender's own memory still count them as silent. Hints went out every 10 s. A poll
in between found nothing, and the 27 s fit the time from there to the polls of the drain.

Hints every second from all holders would list every group's fragments ten times as often. Only a holder that is eighth or lower can be
needed for such a message, so only those hurry. In a replay with frequent polls, deliveries above 4.5 s fell from 3 of 6,178 to none. The
first version hurried only until the next regular round. A real run then still missed one message, 21 s after the partition, so the period is now the sender's 2 minutes.

Traces showed two more faults. A fetch's 4.5 s of retries ran while the client searched for a guard, after which a live holder counted as
failed. That appeared only on a starved machine. And two middles that the guard had reported stalled a send like an overload, which cost it a round trip.

One real run of `relay-outage.toml` with these changes and the first version of the hints, with buffers of 208 kB and a lag of 11 ms, gave 1,338 / 3,224 ms for polls and 1,186 / 1,737 ms
for sends. The sends' p99 is the case of two dead guards: 750 ms before the third dial, and 410 ms after it. A shorter wait would show each new
client with a round trip of 700 ms to a third guard.

## Relays that forward nothing

22bcc0f still had a send of 730 ms or so in most seconds of the last minute. The first guess was resumed sends, which had no spare guard.
They now have one if the directory is over 2 minutes old, but the p99 stayed at 740 ms.

The traces then showed that **no relay ever reported itself**. Clients left a guard that did, and their test passed with a scripted
guard, but the real one listed only its next hops. One run after that fix:

| Minute after the start of the fault | Before | 1 to 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Send to saved, p99 in ms | 467 | 2,619 to 2,643 | 2,114 | 463 | 696 | 4,405 | 661 | 469 |

The slow sends of minutes 8 to 10 came in a few episodes of some seconds each, on a busy machine. In those that were traced, working guards reported long
queueing delays or holders were slow. A guard that conceals its own unlisting still costs each of its clients one slow send.

## A send class with one operator

A circuit needs two operators of one class, so all sends stopped. A middle from the receive class would let one operator see both ends of a message.
Sends now use the send class of the idle phase, as replies after a catch-up already do. That phase stores yesterday's mailboxes, so a reply to a
message from there still waits for 10 minutes. `linkability` has no scenario with this fallback.

## Lying holders, and then failures

Replays of `workloads/recovery/lying-then-failing.toml` with 6,000 devices had a p99 of 3.3 s and a p99.9 of 40 s from poll to delivered. The guess was that lying holders cost timeouts. The traces showed
that one costs a single round trip. In each slow poll that was traced, the guard forwarded nothing or had just died.

The worst had a second cause. The holders' requests failed together with that guard, and the fetch never asked them again, although the next guard worked. A failure before a fetch's first response no longer
counts against the holder. With that, the retries within a poll and the changes to routing, one replay had 2.9 s and 5.5 s. They were not measured apart.

A follower also withheld new messages until k silent members of an old epoch had timed out. It now waits for late members only if they have announced a page or could complete an envelope.
