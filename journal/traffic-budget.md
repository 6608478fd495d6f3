# One delay estimate and one retry budget per relay

## Problem

A link that was two thirds full congested by itself and never recovered. [Five attempts](bugs/congestion-outlasts-its-cause.md) had each added a limit: a dial
budget, a probe budget, two pacers in the transport, another in replication, turns among peers, and three separate round-trip medians. The target was a
link that is stable at 90% load, and normal within a minute of any congestion. **It is met at 50%. At 70 and 90% the link no longer collapses, but calls fail.**

All figures are from `gullwing-bench/tests/clients/congestion.rs`: 36 relays behind one link, 40 followers that also send and poll, on simulated time. A
run is deterministic, but any change of the code changes its course, so differences under about 15 points are noise. The devices' side changed on the same day.

## What grew under delay

The link now counts its bytes by cause. At 800 kbit/s, without any trigger, in kbit/s:

| Cause | Uncongested | First 10 s | Seconds 10 to 60 | After the change, at 90% load |
| --- | --- | --- | --- | --- |
| Relays' TCP dials | 0 | 89 | 82 to 139 | 0 to 52 |
| Relays' probes and acknowledgements | 49 to 64 | 133 | 25 to 54 | 1 to 57 |
| Statuses between relays | 13 to 21 | 73 | 14 to 37 | 10 to 17 |
| Replication, after a full queue | under 10 | | up to 430, on a faster link | 2 to 46 |
| Devices' TCP dials | 1 | 125 | 247 to 308 | 0 to 309 |

The failure detector caused the onset. Its timeouts were capped at 1.1 and 1.5 s, and a relay learned of a queue only from probes that it had already repeated.
The figures of the first column are from a link of 1.75 Mbit/s.

## Design

[Relay links](../docs/relay-links.md#congestion) has the rules. These were the choices.

- **Silence grows more slowly under delay,** instead of each timeout having its own extension. One factor replaced the special cases for congested sessions and
  for the relay's own queue.
- **Every acknowledgement is a sample.** Six spare bits of the header carry the time for which the peer held the request, so no probe is needed.
- **Two estimates, by who chose the peer.** A client with four relays can fill the fast one, so it only postpones retries. Refusing clients needs the
  guard's probes of random operators. Repair follows its own requests.
- **The repair window is a rate, not bytes in flight.** Requests to one dead member would otherwise hold it for 2 s each.
- **The five guaranteed sessions shrink with the network's delay.** Each guard here gets under one session a second, so admission control had never refused one.
- **A guard sends its status unasked,** because a follower otherwise learns of a queue only by a probe that is already late.

A link carries one class of traffic in practice, since a forwarder serves one direction and replication runs between storage relays. A priority queue inside each link
would therefore order nothing, and was not built. A session's own window is still driven by loss.

## Steps

Percent of the calls that succeed in three minutes without a trigger, and then in two minutes from 90 s after the queue was filled to 30 s. Cumulative.

| Change | 70% load, seed 1 | 90% load, seed 3 |
| --- | --- | --- |
| Slower silence, repair window, and a budget of 200 bytes a second with an overdraft | 11, 0, 0; 0, 0 | 7, 0, 0; 0, 0 |
| Samples from every acknowledgement; a floor for each kind of retry; no scheduled probe of a peer that is being probed; **and** devices' dial budget | 49, 44, 69; 2, 31 | 12, 0, 0; 0, 0 |
| Only timely samples refill; unanswered probes count at a guard; **and** devices' timeouts follow the delay | 94, 97, 100; 67, 89 | 18, 26, 60; 10, 37 |
| Several peers that fall silent together count as a queue; other changes to devices | 100, 100, 100; 63, 84 | 51, 46, 53; 34, 53 |
| Polls without a probe, late links kept, shared replication rounds | 78, 84, 89; 63, 95 | 21, 3, 68; 56, 57 |

**The last row is worse before the trigger, and I did not trace which of its changes did that.** With the first two rows, nine in ten calls succeeded
again in the second minute in place of the third, on links of 1.75 Mbit/s and of five sites.

| Load, at the end | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| 50% | 100, 100, 100; 97, 100 | 100, 100, 100; 96, 96 | 100, 100, 100; 96, 97 |
| 60%, one revision earlier | 100, 100, 100; 89, 98 | 95, 98, 93; 78, 99 | 83, 94, 100; 75, 94 |
| 70% | 78, 79, 89; 70, 88 | 89, 68, 91; 65, 92 | 54, 82, 95; 64, 90, in a close variant |
| 90% | 36, 55, 70; 64, 70 | 69, 46, 63; 53, 75 | 21, 3, 63; 54, 56 |

## Wrong guesses

- **A small constant rate is harmless.** With a bounded overdraft, each relay dialed about every 3 s. That was 320 kbit/s for 36 relays, and kept the queue full.
- **Any response may refill the budget.** A storage relay has no estimate, so late responses paid for further retries.
- **Copies refill the link whenever the queue empties.** Forgetting the loss rate after congestion left three of six runs' first minutes unchanged, and
  improved none beyond the noise. Not kept.
- **Guards should react sooner, or refuse more sends.** Faster probes at the onset changed nothing measurable. Halving sends' guarantee 2.5 times as fast, with a slower
  halving for polls, lowered the last minute at 90% from 61–70 to 30–34%. Neither was kept.

The status update first waited for the response even while a segment was unacknowledged. The retransmission timer then expired without a packet, and the event loop spun.

## Cost

If UDP between all relays is suddenly dropped, that looks like a new queue. A model tester did so with 24 relays on real processes. The next sends were saved after a median of 9 to 11 s and at most
22 s, in five runs. Before, it was 2.5 to 3 s and at most 10 s, in four. The likely causes are the threefold timeouts of a shared silence, and repeated probes that empty the budget before
the first dial.

A simulation of 60 relays reproduces it (`links_replace_sessions_within_seconds_when_udp_between_relays_is_blocked`, 24 seeds):

| Change, cumulative | The next send, median and longest |
| --- | --- |
| None | 20 s, 41 s |
| Other retries leave the cost of one dial; a refused first dial is repeated at each tick; the first silent peer keeps its timeouts while no packet arrives; a timely link ends a shared silence | 4.2 s, 21 s |
| A timely dial is refunded twice | 3.9 s, 6.2 s |
| The same after changes to the client | Two seeds over 10 s |
| Once a link has shown the block, other peers are dialed after 0.2 s, at a quarter of the cost | 3.5 s, 9.6 s |
| That link carries the session's unacknowledged requests again | 1.8 s, 2.0 s |

The four changes of the second row were not measured apart. The congestion tests did not change beyond their noise. A trace showed the last cause: the first cells to each peer were
lost, and the client backed off at each new middle. The full poll that follows fell from a median of 11 s to 3.2 s with the last row.

## What remains

Load is the mean of one minute, and single intervals of 10 s are up to 1.4 times that. From a queue of 0.5 s the model also doubles every TCP frame. Together these fill the link
at 70%. Relays' retries are then under 3% of it. The rest is devices' dials in the first 20 s, polls and pushes that carry the same fragments, and a validator's
repeated address probes, in bursts of 70 to 160 kbit/s. At 90%, the sends of the outage alone need about 45 s of the spare capacity (calculated).

After the changes for blocked UDP and slow relays, seeds 1 and 2 had 58 to 96% of the calls in each minute at 70% load, and seeds 1 to 3 had 20 to 71% at 90%. **The target is still missed, and the relays'
retries are not what fills the link.** In the first 40 s at 70% load (seed 1), the relays' dials, hellos, probes and statuses were 7% of its bytes and the devices' dials 11%. Requests between relays also grow before any timeout of a
relay: at 50% load and a queue of 0.4 s they were up to 350 kbit/s, against 130 to 280 without one. That is probably devices' hedges and searches for envelopes that are still arriving. It was not traced.

## Where each multiplication starts

This is a later attempt at the same target, with `experiments/congestion-switches.patch` and variants of it. **70% and 90% are still missed.** Each cell has the percentage of calls in the three minutes, and in the two after a full queue.

First the bound. The link model ran without delaying any packet, so that nothing reacted:

| Load | Longest queue of each 10 s | The same with the model's repeated TCP frames |
| --- | --- | --- |
| 70%, seed 1 | 0.2 to 1.7 s. A full queue drains in 110 s, and the test measures from 90 s | Not recorded |
| 90%, seed 3 | 0.4 to 4.2 s | 2 to 11 s |

A request crosses that queue six times, and a poll has 20 s. So at 90% it is not enough that nothing multiplies: about a fifth of the calls' own bytes would have to go while a queue stands (estimated).

| Change, by itself | 70%, seed 1 | 70%, seed 2 | 90%, seed 3 |
| --- | --- | --- | --- |
| None | 59, 80, 97; 81, 98 | 78, 80, 100; 75, 90 | 17, 14, 57; 58, 62 |
| Every timeout of a device is 2 s longer | 100, 100, 100; 55, 86 | 100, 100, 100; 52, 87 | 43, 16, 56; 53, 56 |
| 0.25 s longer | 93, 87, 100; 55, 86 | 94, 63, 94; 57, 89 | |
| The model repeats no TCP frame | 84, 98, 100; 96, 100 | 97, 96, 100; 94, 100 | |
| Guards hold their reported delay, with a half-life of 20 s | 58, 79, 100; 48, 78 | 80, 83, 100; 69, 94 | 17, 8, 61; 39, 48 |
| A refused device stays with its guard during congestion | 56, 81, 100; 73, 91 | 78, 81, 100; 61, 88 | 17, 8, 48; 66, 57 |
| No fallback to TCP for 8 s during congestion | 57, 83, 100; 67, 90 | 78, 81, 100; 59, 90 | 17, 13, 61; 56, 52 |
| Guards ignore the first second of the network's delay | 62, 87, 100; 77, 97 | 82, 83, 100; 40, 66 | 18, 0, 35; 0, 0 |
| Devices' windows close at four times the delay | 50, 25, 31; 0, 1 | 84, 15, 13; 0, 0 | 17, 0, 0; 0, 0 |

1. **It starts with the hedges of sends.** One send and its delivery queue for about a third of a second, which exceeds the next one's margin of 60 ms. That one then repeats its puts through another guard and middle.
   Only longer timeouts of both the probe and the puts prevented it, and neither alone did. They cannot be a default, because the same hedge bounds the slowest 1% of the sends.
   Extending a send's timeout by four times the lateness of its guard's probe gained 5 to 10 points in the first minute. It was not kept, for the same reason.
2. **Followers' TCP sustains it.** From a queue of 0.5 s the model doubles their frames, and their dials are up to half of the link while a full queue drains.
3. **Refusals caused the failures at 50%.** Guards admitted no poll from a delay of 0.8 s, and the refused devices dialed other guards. The guaranteed polls now halve every 0.3 s in place of 0.11 s.
4. **A validator restarted it.** Its overdue trials all began at the first success, with up to 300 kbit/s, and it dialed every relay in the same second. Both are now spread.

| The polls halve every | The first minute at 50%, seeds 3, 6, 7, 8 and 9 | The fourth at 60%, seeds 3 and 4 | The last two at 90%, seeds 2 and 4 |
| --- | --- | --- | --- |
| 0.11 s | 89, 89, 99, 100, 85 | 85, 85 | 53, 61 and 44, 72 |
| **0.3 s** | 98, 95, 100, 100, 96 | 91, 91 | 60, 66 and 56, 42 |
| 0.5 s | 100, not run, 100, 100, 98 | 93, 90 | 1, 20 and 33, 70 |

At 70% the three did not differ beyond the noise. Refusing sends earlier gained about 10 points in the first minute at 70%, and lost 15 in the third and the fifth.

**Wrong guess:** that the validator's probes could be spread by shortening their period. That only moved them into the test's first minute, and added to the load.
