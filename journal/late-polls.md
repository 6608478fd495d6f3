# What a late poll costs

## Problem

In both [runs of the whole fleet](fleet-time.md), the datagrams between devices and receive guards grew 2.6-fold while the polls stayed constant. The goal was that a late or refused poll
costs at most 1.2 times a timely one. **That holds for a paused host and a guard that is 0.3 s late, and not for late relays behind the guard.**

The second run's series show what grew, per 5 s:

| Seconds into the window | 10 | 25 | 40 | 55 |
| --- | --- | --- | --- | --- |
| Cells that relays received from devices, millions | 2.56 | 2.66 | 2.64 | 2.55 |
| Datagrams that devices sent, millions | 3.0 | 4.1 | 5.2 | 5.4 |
| Sessions with receive guards, thousands | 382 | 500 | 657 | 787 |
| Refused connections, thousands | 33 | 103 | 326 | 540 |

**Wrong guess:** that requests were repeated. Their timers follow the guard's reported delay and the device's scheduling delay. The timers of the session below them followed neither, so the growth was
retransmissions, probes, bare acknowledgements and hellos. Refusals explain the growth of the sessions, and about a fifth of the last datagrams.

**Second wrong guess:** that the 1.2 million TCP sockets were the devices'. Before the rollover, the relays' open files grew by 2,000 to 5,000 a second, and the connections of devices that
did not become sessions by at most half of that. The rest are links between relays. Devices did have a ratchet: one late handshake kept a device that polls often on TCP until the guards changed.

## Changes

| Change | What it removes |
| --- | --- |
| A timer that fires 50 ms late is postponed once, by twice that | The retransmission, second hello and TCP dial of a process that has not been running |
| A guard waits 1 s for a polling client from which nothing has arrived | Its retransmissions to a late device, and their acknowledgements. A client that reports a gap still gets the segment at once |
| Late short responses ask for an acknowledgement within 1 s, in place of 25 ms | One acknowledgement per response |
| A session's timeout and the guard's wait include the link's allowance for queues, and 75 ms more for a routine poll | Retransmitted requests, and bare acknowledgements |
| A routine poll sends no probe beside the retransmission, and leaves a silent guard after 1.5 s in place of 0.8 s | A handshake, and new keys at every hop |
| Once a guard has responded, and at its end, a routine poll closes the other hellos and silent sessions | Their repetitions and TCP fallbacks, and a change of path in the middle of a delivery |
| A routine poll's second and third hello wait 16 timeouts for TCP, and it recovers only a stale directory | Dials of a device whose own host is stalled |
| A TCP link that replaced a session expires after 1 to 31 minutes | The ratchet |
| A refused poll waits for a hello that it has already sent | 10 to 18 s of backoff although the third guard had admitted it |

## Results

`late_polls.rs`, on simulated time: one routine poll by each of 48 devices, a third each without a connection, with a ticket and with an open session. A quarter deliver a message.
A timely round takes 276 datagrams, 72 requests and 48 paths. A simulated device resumes from a new address, which adds a challenge to the second third.

| Lateness | Datagrams, before and after | Requests | Paths | TCP dials |
| --- | --- | --- | --- | --- |
| The first guard, 0.3 s | 485, 350 | 77, 72 | 52, 48 | 0, 0 |
| 1 s | 587, 338 | 108, 72 | 80, 48 | 16, 0 |
| 3 s | 632, 527 | 104, 104 | 80, 80 | 16, 0 |
| 10 s | 712, 527 | 104, 104 | 80, 80 | 16, 0 |
| The host pauses for 1 or 3 s | Not run, 276 | 72 | 48 | 0 |
| All guards, 3 s | 997, 784 | 104, 102 | 80, 78 | 160, 96 |
| Random queues of 120 ms on every link | 1,269, 923 | 110, 111 | 55, 50 | 6, 0 |
| Of 30 ms | 550, 509 | 84, 83 | 48, 48 | 0, 0 |
| Each hop between relays, 50 ms | 586, 532 | 120, 120 | 54, 54 | 0, 0 |

The rows for 0.3 s, all guards, 30 ms and 50 ms are from the first commit, whose margin was 150 ms. The random rows vary by a sixth with the order of the draws.

Real processes, with `experiments/session-census.patch`: 64,000 devices and 60 relays on 8 cores of a machine that other work overloaded. A seventh of the relays and one device process were stopped
for 0.2 to 1.6 s at a time, two thirds of the time. **One** run each, of the start and of the first commit, counted from the rollover on. The changes were not run separately, so the counts by cause stand for each one's gain.

| | Before | After |
| --- | --- | --- |
| Datagrams with receive guards per poll, in the window | 8.0 | 6.4 |
| Guards' timeouts; devices' timeouts | 19,000; 17,400 | 2,800; 5,900 |
| Devices' bare acknowledgements | 109,700 | 58,800 |
| Repeated hellos | 2,600 | 240 |
| TCP dials to receive guards | 3,200 | 700 |

The latencies of these runs are not comparable: the polls started 35 to 40 s late, and only in the second one were send guards among the stopped relays.

## What it costs

A guard that dies under an open session costs one routine poll 0.75 s more. `rollover-lossy.toml` at a fifth of its size, where one of five receive guards crashes, went from a p99 of 2.3 s to 2.9 s for polls.
Without the crash, at a quarter, it went from 1.79 to 1.85 s. Those are single runs of the first commit. In 3,000 simulated deliveries with 1% loss, the p99 stayed at 1.2 s with each change on or off,
and the margin of the session's timeout moved the p95 from 0.7 to 0.9 s.

The first commit also restarted a request's timer twice after a retransmission, which added a timeout to a second loss. The timer now restarts from the retransmission.

## Rejected

- **Keeping the guard at a routine poll's first silent path.** It saved 6 of 54 paths with late relays, but a guard that forwards nothing then cost two hedges in place of one.
- **A second retransmission only after 1 s.** Two losses then took 1.6 s.
- **Timeouts from the response times that a guard sees.** They would hedge a fixed share of the polls. Clients can steer them cheaply, and a storage relay could then tell an address's guard by its retries. Not built.
- **Using the other address's response as evidence for the guard.** One middle could then change another circuit's path. Not built.

## What stands in the way

1. **Relays that are 45 ms late per hop double a poll's cost.** A chain's margin is 180 ms over its hops, and the guard's probes ignore 100 ms per round trip, so no reported delay extends it. A wider margin delays the
   repair of every lost chain. Relays would first have to repair the cells of polls themselves, which would also shorten `rollover-lossy.toml`'s tail.
2. **A disk that stalls for many seconds multiplies acknowledgements.** One run of the start code beside other writers had 693,000 for 100,000 receipts, because each is repeated every 2 to 3 s until the poll ends.
3. **A refusal still moves a poll to the next guard,** at the cost of a handshake and new keys. The second refusal starts the backoff.

## Notices, stalled disks and a rejected margin

**The goal of 1.2 is still missed for late relays. A design that meets it at 45 ms per hop slows every failover by 250 ms, and was not kept.** Traces of single polls showed these causes, in the order of their timers:

1. The middle's notice, 215 ms after the start of the chain, is a datagram. The response after it then needed an acknowledgement.
2. The guard's bare acknowledgement at 305 to 380 ms, which the client repeated 250 ms later.
3. The client's timeout at 505 to 580 ms. The notice extended it only by an allowance that grew in steps of 10 ms. If no notice has arrived, the hedge also changes the guard.
4. The middle held responses for 80 ms, so those of one poll left in several cells.

| Change | What it removes |
| --- | --- |
| A middle counts overdue chains that return against those that are lost, up to 4. Its allowance is 800 ms, 0, or 300 without evidence | The repetition of the first late chains. It replaces the estimate of a quantile |
| The notice accompanies responses that are released early | The repetition of the other holders' requests |
| Responses are held for 180 ms, and for 80 while chains are lost | Cells with one response each |
| A fetch's response stays implicit for 750 ms after the guard's acknowledgement, also after a notice | The client's acknowledgements |
| A reported delay extends the guard's wait up to 1 s | Bare acknowledgements during an overload |
| [`Queued`](bugs/stalled-disk-multiplies-acknowledgements.md) | Repeated acknowledgements |
| A silent guard's timeout counts from when its acknowledgement was due | 200 ms of each failover from a dead guard |

The scenarios are those above, with 276 datagrams and 72 requests on time. Each cell has datagrams and requests, of one seed. The last column is `experiments/silence-allowance.patch`, against 0ec3fed8: a routine poll waits 250 ms longer
for a silent path, the guard waits with it, and the notice comes at 450 ms.

| Lateness | Before | Kept | With the margin |
| --- | --- | --- | --- |
| Each hop between relays, 45 ms | 505, 103 | 422, 77 | 300, 74 |
| 90 ms | 771, 140 | 700, 120 | 515 |
| 200 ms | 1,156, 205 | 1,071, 211 | 953 |
| Random queues of 30 ms on every link | 507, 83 | 469, 73 | 342 |
| 60 ms | 739, 98 | 596, 78 | 460 |
| 120 ms | 923, 111 | 880, 96 | 796 |
| The first guard, 0.3 s | 349, 72 | 349, 72 | 308 |
| Disks stall for 15 s | 514, 150 | 360, 84 | 367, 84 |
| With 1% loss, p99 of 3,000 deliveries | about 1.19 s | 1.25 s | 1.39 to 1.44 s |

The hold was the only change that was switched by itself, in the variant with the margin: 80 ms in place of 200 gave 384 datagrams in place of 347 at random queues of 30 ms, and 535 in place of 461 at 60 ms.
These rows start with a network that has had no delay, and end before a guard's probes report one. They are in an epoch's first 2 minutes, where a delivery then took one more round.
Without that round, a timely poll takes 208 datagrams, and the kept changes give 353 at 45 ms per hop, 292 with stalled disks, and 327 for a guard that is 1 s late. **Those are 1.7, 1.4 and 1.6 times.**
The devices without a connection have two thirds of the excess at 45 ms.

The margin failed five tests of failovers, whose limits of 0.85 to 1.7 s have under 250 ms to spare. In a replay of `rollover-lossy.toml` without a dead guard, it raised the p99 from 1.54 to 1.87 s.
With two datagrams per poll, the lateness that costs nothing is also the time that a loss takes to notice. Only evidence can separate the two:

- **A flag in the guard's status, for "late" or for "lossy".** Not built. A peer or a client can steer either, and a holder would see it in the time of a retry.
- **A finer delay from the guard's probes,** which nobody can steer. Not built. Among 1,000 storage relays, few have had the earlier probe that gives their baseline.
- **Retransmitting a poll's cells between guard and middle during loss.** Not built. It adds two packets per poll when an overloaded host drops packets.

### Real processes

One run each of the kept changes, alone on 32 cores. The generator's lag was under 16 ms at the p99, and no run had a violation.

| Workload | Poll to delivered, p99 and p99.9 | Earlier runs, p99 | Target |
| --- | --- | --- | --- |
| `rollover-lossy.toml` | 2.45 and 3.3 s. Outside the crash, the p99 is 1.8 to 2.0 s | 2.72 s, and 2.36 s at a67b550 | 1.5 s |
| `lying-then-failing.toml --seed 5` | 2.93 and 5.8 s. After the crash, the p99 is 3.4 s | 3.2 s | 3 and 10 s |
| `churn.toml` | 5.8 and 10.9 s | 5.8 to 7.2 s | 3 s |
| `return-from-shutdown.toml --relay-core-count 3` | 18.4 and 20.2 s. From 60 s on, the p99 is 0.94 s, as before the burst | 19 s in the worst period | Normal 20 s after the burst |

On a shared machine, with a development build of 1af622db, `restored-slow-link.toml` had a p99 of 21 s for its slow devices in one run, which was not traced.
The late deletion of `faults/mixed.toml` did not recur in the 20 runs whose generator lagged by under 1 s, so its cause is still unknown. In eight more, other work starved the host and the lag was 5 to 20 s. Seven of those had `lost` messages or late deletions.

The regression against a67b550 is mostly the time for which a routine poll waits for a dead guard: 0.8 s there, then 1.5 s, and now 1.3 s. Less would leave a guard that is 1 s late.
Chains add 45 ms to a delivery, and the rotation a round for devices that poll often. That follows from the code and the replays, and was not bisected. `rollover-window.toml` was not run again.

Two leads are from the traces of a fleet run. After a partial response, a lost request waits 1.2 s, because the rate that a poll's few bytes show allows 1 s for the next cell.
And about half of 22 sampled polls over 3 s had a second round that asks every member, probably because their directory update showed k departures in 5 minutes. It follows the delivery, but costs about 20 fetches.
