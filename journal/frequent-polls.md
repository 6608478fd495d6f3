# Frequent polls: rotation or a lease

## Problem

Connected devices make 95% of the fleet's ordinary polls: 40,000 a second from those that poll every 5 s, and 16,700 from those that poll
every 60 s. Nearly all are empty, and each costs 10 packets per address. In the rollover window they ask two addresses.

A remedy had to keep two limits: any two lying relays delay a message by at most 15 s, and no relay learns more than from polling.

## What those limits leave of a lease

The plan was a subscription that answers the polls locally and is renewed every few minutes, so that these devices cost almost nothing. Two things prevent that.

- **A guard or middle can drop a push, and nobody notices.** Only a response from three holders shows that the path works, so the 15 s limit is also
  the longest lease. A device that polls every 5 s still makes every fourth poll, and one that polls every 60 s gains nothing.
- **A lease that is fresh to δ shows the guard each arrival to δ.** For a 60 s device that is a large leak: 54% against 35% in the table below.

The lease that was built is therefore *periodic*. Once three polls have had equal intervals, a fetch names that period. The holders send one notification,
at the next multiple of it, if a fetch would then find a fragment, a hint or cover. A poll at that time waits one round trip for it, and sends nothing
unless it comes. The guard sees a subset of what polling shows, the client needs no background task, and a relay keeps at most one timer per lease.

## Options

`rollover-window.toml --scale 0.25` on 8 cores: 20,000 devices and 38,200 polls in the window. One binary had every variant behind an environment variable.
The figures are thousands of unshared packets in the window, with the whole run in parentheses. Repeated runs differ by 0.1%.

| Variant | At e2b9b826 with poll retries | At 4230cbd2, after the fixes of hints and acknowledgement packets |
| --- | --- | --- |
| Three holders in every poll | 1,742 and 1,743 (3,301 and 3,311) | 1,192 (2,477) |
| **Rotation** | 1,610 and 1,608 (3,003 and 3,001): −7.6% | 1,061 (2,241): −11% |
| Periodic lease of 15 s | 1,565 (2,878): −10.2% | 1,021 (2,028): −14% |
| Periodic lease of 60 s, which breaks the limit | | 980 (1,919): −18% |
| Periodic lease of 240 s, also for the 60 s devices | | 959 against 1,304, with 150 s more before the rollover: −26% |

The first two runs of the right column were starved by other work, with a p99 of 5 and 22 s for deliveries, and lacked 0.5 and 1% of the polls.
In the left column relays used 88 and 91, 87 and 86, and 87 s of CPU time, and devices 118 and 117, 115 and 115, and 115 s. So either remedy saves about 2%, which is near the noise.
The p99 of `poll_to_delivered` was 1.48, 1.49 and 1.43 s in the first run of each. The 60 s lease raised the p99.9 from 1.8 to 12.9 s, and the 240 s one to 32 s, with a p99 of 3.4 s.
Those tails were not traced. The workload has one crash, and a lease does not notice a dead middle.

The rotation of that table was a prototype. The final one, with the rules [below](#what-failed-in-rotation), had one run with it and one without, at 284cdd37:

| In the window | Three holders | Rotation |
| --- | --- | --- |
| Unshared packets, thousands (whole run) | 1,184 (2,426) | 1,047 (2,120): −11.5% |
| Fetches, thousands | 242 | 182 |
| CPU time of relays and of devices, s | 60.6 and 87.8 | 60.1 and 87.0 |
| `poll_to_delivered` p50 and p99, whole run, ms | 559 and 1,343 | 550 and 1,336 |

No run had a violation. No variant ran at full size, on `day/rollover.toml`, or on the lossy, field and outage workloads.

The wrong guess was the size of the prize. The estimate for leases was a third of the window. Even without the 15 s limit they save a quarter,
because the suspended apps' polls and the deliveries are most of it.

## What a shared guard learns

`shared-guard --seed-count 16 --relay-count 24 --pair-count 20 --epoch-count 3`, with the new population `connected`, and `following` for pushes.
Each row has about 490 guesses by receive guards. Chance is 10%, and the 99.99% margin 11 points.

| Clients | Pairs found without cover | With cover | A real burst is rated above cover |
| --- | --- | --- | --- |
| Poll every 5 s, three holders | 73.3% | 56.5% | 0.52 |
| The same, rotation: the prototype; the final one | 72.9%; 73.7% | 56.3%; 54.9% | 0.52; 0.52 |
| The same, periodic lease | 74.5% | 57.1% | 0.61 |
| Pushed | 70.4% | 54.1% | 0.53 |
| Poll every 60 s | 59.0% | 35.3% | 0.52 |

Polling every 5 s is as revealing as pushes, with or without a remedy.

The 0.61 looked like a leak, and the first suspect was cover that the budget releases without a notification. A dump of 2,100 bursts refuted that: 71% of the cover and 73% of the real
ones were notified. The attacker had learned one cell length. The fourth and fifth holders get their leases a round trip later, and only in a delivery, so their notifications share a cell with the next response.
258 of the 259 such bursts followed a delivery within the lease, which cover does more often than a reply. A guard sees that gap under polling too, but this attacker's first stage ignores gaps.

`linkability --population connected --skip-controls --seed-count 1 --pair-count 25 --relay-count 36` had none of its 60 findings above chance with three holders, the final rotation or the lease.
An address and its recipient were linked by coincidence in 9.7, 10.0 and 9.6% of the guesses, against 8.1% by chance and a margin of about 4 points.

## Decision

**Rotation was kept, although the lease saves 3 to 4% more of the window's packets.** It has about 170 lines against 500, and no wire format or state at relays. It serves irregular polls too,
which is what `draw_poll_delay` recommends. Every poll still reaches a holder, so a dead guard, middle or NAT binding is found at once, where the lease reports nothing for up to 15 s.
Both add one round trip to a delivery. Combining them gains nothing for a periodic device, whose remaining polls are 20 s apart and must ask three.

The lease is `experiments/periodic-lease.patch`. It is the next step if packets still limit the fleet. A lease's move to tomorrow's address was not built: one of 15 s moves with the polls.

Untried: holders that answer at every multiple of the period, also when they have nothing. That halves a 60 s device's packets with no delay, but a NAT may not keep its UDP flow.

## What failed in rotation

| Attempt | Fault | Rule that was kept |
| --- | --- | --- |
| Ask one holder if the last poll is at most 10 s old | At 10 s, two liars delay a message by 20 s | A listing counts for 15 s, per address |
| Lower the number of relays to ask, and rank the recent ones last | By reading: if the others had been silent, the polls alternated between two liars | Recent listings count as responses, and the others are still needed |
| Replace a late holder by one other | Routing attributes the silence of a single request to the middle. One silent holder moved a circuit through 13 middles in 400 s | A late holder is not asked alone for 3 minutes. One then reaches the second middle, and two the third |
| Ask two holders when only one listing is recent | By reading: two silent liars look like a dead path, and move the circuit to the second guard | Ask one or three, and three after any lateness |
| Rotate on a new connection too | A guard that drops cells and reports overload took over 8 s to leave, and a wake-up of 600 ms no longer delivered | Rotate only on an open link |
| Rotate for an ended epoch | By reading: one liar's empty page would have paused the address | Ask three from its save deadline on |
