# What a late relay costs the others

## Problem

In the [fleet's window](fleet-time.md), acknowledgements and probes between relays grew from 110,000 to 510,000 a second, replication from 26,000 to 450,000, and 12 to 30% of the chains were late.
The aim: the packets that a late relay causes are bounded by the traffic that was sent to it.

## Each change by itself

The first five rows are deterministic simulations, with one binary and `experiments/relay-feedback-switches.patch`.

| Change | Scenario | Without | With |
| --- | --- | --- | --- |
| A replication request waits 6 s longer before its peer counts as silent | One of 14 members is 3 s late for 2 of 4 minutes. Packets, against 9,435 without a delay | 76,248 | 10,215 |
| | The same at 6 s | 74,426 | 11,275 |
| A middle's notice extends the chain's timeout to the lateness that 2% of its chains exceed | A fifth of 36 relays add 0 to 300 ms, and the rest 0 to 60. Unchained requests a minute, against 93 | 308 | 101 |
| A monitor needs four late probes for a hint, or two very late ones | 5% of the packets among 120 relays are 130 ms late. Further probes, acknowledgements and hints a minute, two seeds | 7,053 and 7,407 | 2,714 and 2,387 |
| An unlisted suspect gets two timely probes in place of four | The same. Without both changes it is 11,955 for the first seed | 3,683 and 3,889 | The same |
| Only responses end a replication delay of over 1 s | A shared link that is 90% full, seed 1. Replication in the last minute, kbit/s of 550 | 21 to 246 | 3 to 43 |
| | Calls that succeed in that minute | 22% | 61% |

These were not measured by themselves:

- A middle no longer probes the three relays of a late chain. The client's unchained retry starts the failure detector anyway, about half a second later.
- A first probe uses one session, and is repeated before a second has passed only while packets are lost.
- The losses of a late peer do not count towards the loss rate. In the fleet's overload, copies had reached 100,000 a second.
- A guard ignores hints about a relay that it already lists.

`recovery/sparse-slow-relays.toml` has 300 real relays with the fleet's cells per pair. The table has thousands of datagrams in its window, from alternated runs on 8 cores.
The later binary lacks the held delay, has the allowance in the guard's status, and has other changes of that hour.

| Three runs each | Before | After |
| --- | --- | --- |
| All packets | 1,539, 1,401, 1,443 | 1,252, 1,409, 1,298 |
| Acknowledgements | 179, 137, 115 | 88, 121, 101 |
| Probes of suspects | 28, 27, 23 | 16, 15, 16 |
| Probes of silent peers | 27, 21, 24 | 11, 21, 14 |
| Replication | 168, 160, 163 | 112, 114, 108 |
| Polls between middle and storage, outside chains | 174, 171, 180 | 156, 159, 159 |
| Send to saved, p99 in ms | 1,483, 1,547, 1,842 | 1,318, 1,913, 1,760 |
| Poll to delivered, p99 in ms | 2,728, 2,380, 2,775 | 2,949, 2,896, 2,456 |
| Schedule lag, p99 in ms | 145, 72, 759 | 854, 731, 351 |

No run had a violation. Builds shared the machine, so the latencies show nothing. Two of the later binary's runs had a slowest delivery of 19 and 29 s, against 8 s, which was not traced.
Most acknowledgements here are of repeated packets, because these relays are young enough to assume loss. The fleet's were not.

## What failed, and wrong guesses

- **The allowance was first part of the guard's status** (`experiments/allowance-in-status.patch`), where it also covered unchained requests. But clients choose a chain's relays, so anyone could give each guard
  another value. A holder could then drop a chain, and find its victim's guard from the time of the retry. The notice tells a holder only about the middle, which it knows. The notice was also better in the simulation: 101 against 162.
- **That the hints were the whole feedback.** Two intervals of the fleet's series had equal probes, although one had a third of the other's hints. Hints explain about 130,000 of 360,000 to 510,000 packets a second (calculated).
- **That relays reported live peers as unreachable.** The count followed the polls, and did not grow with the overload. Polls to the 143 relays that are down from the start explain 19,000 of 23,000 to 33,000 a second (calculated).
- **That replication yields.** Its smallest window gave under three samples in 10 s. The estimate then fell to zero, and the window was unlimited 12 s later. The test at 90% load failed after the other changes, which showed this.
- Holding every delay made one retransmission throttle a repair for half a minute, so only delays of 1 s are held.
- A throttled helper probed so slowly that it failed audits. With a delay of 1 s for half an hour, it was excluded and its groups ran every round. Its probes now skip its window, since the requester's has paced them.
- Exempting a turn from the window changed no count in two minutes of delay (`experiments/unpaced-turns.patch`).
- A grace period for rounds alone left 26,579 packets at 6 s, because an audit's probe still made the member silent.

## The tail of sends

A send to an undetected late holder times out after 330 ms, and one through a late middle after 450. A hedge then takes 250 ms, and a handshake adds 150. **So no hedge of a client meets 650 ms after a handshake;
only avoidance does.** A substitution at the middle would, but [lets it collect fragments](hedging.md). Nothing was changed here.

| One of 20 forwarders and two of 40 holders are late by | p50 | p99, of 400 simulated sends from 10 s after the onset |
| --- | --- | --- |
| 0 | 255 ms | 455 ms |
| 0.3 s | 405 ms | 850 ms |
| 1 s or 3 s | 405 ms | 455 ms |

The five slow sends at 0.3 s are probably from guards that had no earlier round trip to the middle, and took its delay for distance. That was not traced.

## What stands in the way

- Detection takes 2 s or more, in which a saturated machine of 125 delays 6% of the sends. Five such onsets a minute use up the 1%. A shorter stall is never avoided, and a device on that machine is late regardless.
- A hint still goes to every senders' guard, so it costs about 1,700 packets in the fleet. Only its rate is bounded, and not by the relay's traffic.
- Replication yields only when the median peer is 100 ms late. Turns that are then late make every holder run a round after the overload.
- A link that is 90% full still fails. Seeds 1 and 2 have 33 to 66% of their calls in each minute. Seed 3 had 5 to 60% with these changes, and 0 to 25% after they were merged with that hour's changes to devices' retries
  and validators' probes. It is the same without the allowance. Replication is then 2% of the link, and devices' dials and datagrams about a quarter.
- Relays keep about 200 idle TCP links each after the fleet's start, and add up to 8,000 descriptors a second in an overload. Their cause was not traced.

## What a second model tried

Three pairs of command-line clients used 24 real relays, in one run of 287 sends, of which 37 were killed. Every saved message arrived once, and no `receive` exited with 0 without one.

| Fault | Slowest send | Slowest `receive` |
| --- | --- | --- |
| All relays are paused for 0.8 s of each second | 3.0 s | 3.1 s |
| A random half is paused for 4 s of 5 | 5.0 s | 10.3 s |
| All UDP is dropped | 4.7 s | 2.3 s |
| A random third is killed for 4 s of 6 | 9.8 s | 9.4 s |
| All are killed for 3 s | 12.5 s | Exits with 1 after 1.3 s |

The times include the first seconds after each fault. One recovery is slow: when all five holders restart, a follower's subscriptions are gone and nothing tells it. Its next message took 80 s,
until the renewal of the lease, and 87 s before these changes. When its guard restarted too, that took 5 s after an outage of 3 s in two runs, but 33 to 63 s in the run above,
which was not traced.
