# The figures before the last fleet runs

This is the text of `docs/performance.md` and `docs/scaling.md` at f4fde224, which later runs have replaced. It keeps their methods and missed targets.

## Performance

These are figures of commit 54fa1bf, unless another is named. Release builds ran on a 32-core AMD EPYC virtual machine over loopback, with
onion routing, fsync and all verification on, and without the IFMA verifier. Version 0.1.0 is commit 989ba4b with the same network emulation.
A figure with a range is the median of three runs. **Every run of 54fa1bf saved and delivered every message, without a violation.**

[Benchmarking](../docs/benchmarking.md) describes the commands. [The journal](benchmarks.md) has every run, and the older figures.

### The rollover window

`workloads/rollover-window.toml` has the fleet's load per relay and its backlog, with 80,000 devices on 60 relays. Commits 5404910 and fdd4589 ran it alternately, three times, alone on the machine and
without a violation. Packets and CPU time are those of the 60 s after the rollover. Packets are the kernel's count, which has each datagram between relays twice, because of the emulated delay.

| Measure | Target | 5404910 | fdd4589 |
| --- | --- | --- | --- |
| Packets, millions | 0.55 of 5404910 | 5.54 (5.53–5.55) | **Missed:** 4.30 (4.30–4.31), or 0.78 |
| Relay CPU, s | 0.70 | 174 (164–183) | **Missed:** 168 (161–171), or 0.97 |
| Device CPU, s | 0.70 | 245 (236–252) | **Missed:** 204 (196–209), or 0.83 |
| Send to saved, p50 in ms | 270 | 287 (267–385) | 263 (263–264) |
| Send to saved, p99 | 430 | 439 (423–546) | 425 (424–425) |
| Send to saved, p99.9 | | 465 (430–626) | 569 (569–570) |
| Poll to delivered in the whole run, p99 | 1,500 | 992 (967–1,000) | 1,231 (1,212–1,270) |

The host was short of CPU in the two slower runs of 5404910. Part of the devices' gain is in the load generator, and [saves a phone nothing](device-cpu.md).

### Version 0.3.0 against 0.2.0

Commits 5404910 and 7ca7d34 ran each workload alternately, three times, alone on the machine. Every message was saved and delivered, without a violation.
Times are in ms, and the sends are those of the rollover window.

| Workload | Measure | 5404910 | 7ca7d34 |
| --- | --- | --- | --- |
| `rollover.toml` | Send to saved, p50 | 263 (263–264) | 419 (419–419) |
| | Send to saved, p99 | 418 (418–419) | 435 (434–436) |
| | Poll to delivered, p99 | 969 (966–969) | 1,118 (1,107–1,126) |
| | Bytes per device | 9,743 (9,729–9,761) | 16,681 (16,669–16,687) |
| | Relay CPU, s | 222 (220–233) | 402 (392–402) |
| `rollover-lossy.toml` | Send to saved, p50 | 348 (348–348) | 500 (500–501) |
| | Send to saved, p99 | 527 (527–528) | 541 (540–542) |
| | Poll to delivered, p99 | 1,304 (1,275–1,326) | 2,470 (2,365–2,472) |

In that version, a send on an idle link first checks the link, so that a dead one costs no token. That takes a round trip. Most of the further bytes are
[the full polls of new mailboxes](bugs/fast-clock-suppresses-hints.md), and every mailbox of a workload is new. Part of
the lossy polls' delay is not traced. Commit 7ca7d34 misses the targets below for the p99 of loss-free sends and of lossy polls.

### Latency through the rollover

`gullwing-bench run workloads/rollover.toml` has 80,000 devices, 60 relays and 174 messages/s. The two versions ran alternately, alone on the machine.
Version 0.1.0 has two valid runs, because the host was short of CPU during a third.
A send on a new connection cannot take less than 400 ms, or 550 ms where the client [cannot use UDP](../docs/client-links.md).

| Measure | Target | Version 0.1.0 | Result |
| --- | --- | --- | --- |
| Send to saved, p50 in ms | | 263 and 264 | 263 (263–263) |
| Send to saved, p99 | 426 ms | 418 and 419 | 418 (418–418) |
| Send to saved, p99.9 | 1,500 ms | 440 and 442 | 429 (427–433) |
| Sends that resume a session (1.4% of all), p50 | 280 ms | | 259 (259–260) |
| Poll to delivered, p99 | 1,500 ms | 909 and 915 | 960 (958–962) |
| Bytes per device | | 9,728 and 9,800 | 9,700 (9,699–9,731) |
| Relay CPU, s | 0.4 of version 0.1.0 | 271 and 290 | **Missed:** 218 (217–222), or 0.78 |
| Device CPU, s | 0.5 of version 0.1.0 | 319 and 340 | **Missed:** 297 (295–302), or 0.90 |
| The busiest relay's CPU over the mean, in the busiest 5 s | 2 | | 1.64 (1.55–1.73) |

The last target is missed [at other loads](load-balance.md) and by [the whole fleet](../docs/scaling.md).

![Send to saved in each second of one run](../docs/rollover-latency.png)

### Lossy and failing networks

In this section and the next two, up to four workloads shared the machine and its disk. On average they used a third of its CPU.
Times are in ms, and the sends are those of the rollover window. Version 0.1.0 has single, earlier runs, and no valid one with bursts.

| Workload | Measure | Target | Version 0.1.0 | Result |
| --- | --- | --- | --- | --- |
| `rollover-lossy.toml`: 1% loss and 20 ms of jitter on every hop | Send to saved, p99 | 580 | 1,328 | **Missed once:** 527 and 703 |
| | Send to saved, p99.9 | 900 | 2,296 | 663 and 764 |
| | Poll to delivered, p99 | 1,500 | 1,329 | 1,315 and 1,319 |
| The same with UDP buffers of 208 kB, one run | Send to saved, p99 | 580 | | 528 |
| | Send to saved, p99.9 | 900 | | 628 |
| `rollover-bursty.toml`: the same loss in bursts | Send to saved, p99 | 750 | | 689 (659–690) |
| | Send to saved, p99.9 | 1,000 | | 886 (797–909) |
| | Poll to delivered, p99 | 1,500 | | **Missed once:** 1,451 (1,430–1,574) |
| `relay-outage.toml`: a third of the relays are unreachable for 20 s | Send to saved, p99 | 1,200 | 9,585 | 1,175 (1,175–1,176) |
| | Send to saved, p99.9 | 2,500 | 21,168 | 1,920 (1,760–1,937) |
| | Poll to delivered, p99 | | 1,332 | 1,504 (1,412–1,606) |

The faster lossy run had the machine almost to itself, and the slower one ran beside an overload test. A third had a p99 of 1,093 ms and a p99.9 of 1,587 ms.
It is not in the table, because its devices were 95 ms behind their schedule and [the limit is 50](../docs/benchmarking.md#workloads). Neither slow run was traced.

In one run of `drop-forwarding.toml`, a tenth of the relays sent heartbeats but forwarded nothing. The p99 of sends rose to 2.6 s, and was
about 420 ms again after 5.5 minutes. The target is 10 minutes.

### Slow links and backlogs

This is one run of `field.toml`, and each figure is a p99 in ms. The target for sends is half of version 0.1.0's p99, or 1.3 times
[a calculated floor](link-window.md#floors-of-fieldtoml). The table has the latter.

| Devices | Send to saved: target | Version 0.1.0 | Result | Poll to delivered: version 0.1.0 | Result |
| --- | --- | --- | --- | --- | --- |
| 2G | 6,201 | 10,912 | 5,419 | 10,412 | 8,651 |
| Proxy, TCP only | 4,121 | 4,053 | 3,783 | 5,030 | 5,079 |
| Congested 3G | 1,528 | 2,482 | 1,205 | 3,043 | 2,710 |
| 4G | 1,196 | 1,462 | 925 | 1,663 | 1,443 |

### Faults at the peak, and backlogs

These are single runs of commit 5fd54f0 on a 32-core AMD EPYC virtual machine. The workloads are in `workloads/recovery`, except `backlog.toml` and `churn.toml`.
`restored-slow-link` ran beside `backlog` and `tip-line`, and the others alone. Polls are measured from poll to delivered. Only `churn` had a violation.

| Workload | Measure | Target | Result |
| --- | --- | --- | --- |
| `lying-then-failing`, `--seed 5` | Polls, p99 and p99.9 | 3 s and 10 s | **Missed:** 3.2 s and 4.9 s |
| | Sends in the rollover, p99 | 0.9 s | **Missed:** 1.1 s |
| `first-connection-after-failure` | Sends and polls, p99 | 1.5 s and 5 s | 0.63 s and 1.3 s |
| `return-from-shutdown`, `--relay-core-count 3` | Sends and polls in the worst period, p99 | 1.5 s and 5 s | **Missed:** 14 s and 19 s |
| | The same in the 20 s after the burst | Normal after 20 s | 0.42 s and 0.72 s |
| `waiting-messages` | Polls with 60 and 400 messages, p99 | 3 s and 5 s | 2.3 s and 3.7 s |
| `tip-line` | Polls, maximum | 5 s | 4.3 s |
| `restored-slow-link` | Polls, p99 | Twice the time of the bytes | **Missed:** 40 s |
| `backlog`: 5,000 messages | Polls, p99 | 3.5 s | **Missed:** 5.7 s |
| `churn`, `--settle`: three runs of 56402fb | Polls, p99; relay CPU; violations | 3 s; 490 s; none | **Missed:** 5.8 to 7.2 s; 1,029 s; 87 late deletions, 1 late deletion and 1 `lost`. The generator was overloaded |

### Overload

The relays were confined to one or two cores of their own. [Overload](../docs/overload.md) explains how they react.

| Workload | Measure | Target | Result |
| --- | --- | --- | --- |
| `burst.toml`: a rollover at three times the relays' capacity | Deliveries during the rollover, against those at a third of the load | 90% | 111% (108–121%) |
| | Send to saved, p99 | | 796 (773–852) ms |
| | Poll to delivered, p99 | | 34 s |
| `overload-recovery.toml`: 25 times the sends for 20 s, one run | Time after the burst until new sends have a p99 under 1 s | About 48 s, or 1.5 times the backlog at capacity | 8 s |
| | Send to saved over the whole run, p99 | | 19 s |

A third of the burst's load leaves the core about 30% idle, so the first row's reference is below the relays' true capacity.

### Bytes per phone

`gullwing-bench bandwidth` counts [one phone's day](../docs/benchmarking.md#bandwidth) on simulated time, without IP headers. These runs are of
f3bbe42, which precedes 54fa1bf by a refactoring. The ranges are of three seeds. Cover is random, so some days will exceed the targets.

| Phone | Target | Version 0.1.0 | Result | With 1% loss |
| --- | --- | --- | --- | --- |
| Idle, with a poll every 15 minutes | 0.6 MB a day | 0.52 (0.49–0.59) | 0.52 (0.49–0.55) | 0.55 (0.49–0.56) |
| 62 messages each way | 1.4 MB a day | 1.20 (1.15–1.23) | 1.32 (1.25–1.36) | 1.34 (1.26–1.37) |
| Idle, with a [revocation log](../docs/revocations.md) of 400,000 entries a year, in two seeds of 80670ed | 0.6 MB a day | | | 0.46 and 0.54 |
| 62 messages each way, likewise | 1.4 MB a day | | | 1.31 and 1.39 |
| Idle and connected, one run | 2 MB a day | 4.9 | 1.51 | |
| Its connection attempts in an outage | 6 a minute | About 30 | 5.4 if packets vanish, and 5.6 if they are refused, in version 0.4.0 | |

### The daemon

`gullwing-bench daemon` sends 5,000 messages of 1 kB through the daemon and its SQLite store, 32 at once. It ran alone on the machine.

| Measure | Target | Result |
| --- | --- | --- |
| Sends per second | 1,000 | **Missed:** 791 (788–798) |
| Send to saved, p99 | 100 ms | 70 (69–77) |
| The recipient's daemon receives all 5,000 | 8 s | 5.3 (4.8–5.5) |

### Large stores

`experiments/store-scale/measure` gives the CPU time of a client's calls, at commit 8e75a79 beside other jobs. The large store was migrated from format 3,
and has 100,000 short messages with one contact and 2,000 contacts. The small one has 1,000 and 20. Commands include 200 ms for the passphrase.

| Call | Small, ms | Large, ms |
| --- | --- | --- |
| Daemon: a page of 20 messages | 1.0 (0.9–1.0) | 1.0 (0.9–1.3) |
| Daemon: `send` | 7 (5–9) | 7 (7–7) |
| Daemon: `contact.remove` | 2 (2–6) | 3 (2–3) |
| Daemon: `contact.list` | 0.8 (0.6–1.1) | 52 (51–55) |
| `backup` | 420 (340–430) | 1,700 (1,700–1,900) |
| `restore` | 480 (430–500) | 4,800 (4,500–4,900) |
| `history clear` of all messages | 330 (260–330) | 9,900 (9,300–11,400) |
| The first command, which migrates the store | 450 (340–510) | 26,000 (25,000–28,000) |

### Server CPU

`gullwing-bench capacity --seed 7` saturates the servers on three cores. The two versions ran alternately, alone on the machine, and version 0.1.0
again has two valid runs.

| Measure | Target | Version 0.1.0 | Result |
| --- | --- | --- | --- |
| Messages per core-second | [rnostr's](#figures-from-other-commits) | 962 and 964 | **Missed:** 956 (921–1,067) |
| Highest rate, messages/s | | 2,811 and 2,834 | 3,041 (2,893–3,474) |
| Messages per core-second at half that rate | | 576 and 598 | 758 (748–767) |
| Send to saved at half that rate, p99 | 38 ms | 30 and 31 | **Missed once:** 32 (32–41) |
| Send to delivered at half that rate, p99 in ms | | 47 and 47 | 51 (49–58) |
| A message with its token issuance and claim, µs | | | 1,710 (1,607–1,756) |
| Empty poll with new circuits, µs | | 970 and 995 | 1,150 (1,015–1,280) |
| Empty poll on a new connection | 385 µs | 510 and 535 | **Missed:** 710 (605–855) |
| Empty poll on a resumed session | 190 µs | | **Missed:** 565 (375–750) |
| Empty poll on an open connection, µs | | | 525 (345–580) |

Empty polls cost more than in version 0.1.0 here, and vary widely. [Longer runs on another machine](benchmarks.md#empty-polls) showed no such increase.
Messages per core-second omit polls, token issuance, lease renewals, settlement and most cover.

### Figures from other commits

Most of these were measured on a machine that was busy with other work, and without link-time optimization.

| Measure | Target | Result | Commit |
| --- | --- | --- | --- |
| [A 60 kB send at 64 kbit/s](../docs/benchmarking.md#slow-links), three runs each over UDP and SOCKS5 | 45 s | 35 to 36 s | 9163b7d |
| Its IP bytes in both directions | 305 kB | 302 kB over SOCKS5. **Missed** over UDP: 306 to 311 kB | 9163b7d |
| 60 waiting messages at 32 kbit/s and 800 ms | 100 s, the first within 10 s | 74 to 90 s, the first after 8.2 to 8.4 s | 047992c |
| Their IP bytes in both directions | 350 kB | **Missed** in some runs: 347 to 366 kB over UDP, and 352 to 354 kB over SOCKS5 | 047992c |
| [Cold start of a full store](cold-start.md) on one core | 5 s | **Missed:** 4.7 to 5.7 s in five runs, and up to 10 s while the core was contended. After a crash under load it reads 176 MB more | Recorded in c151b42 |
| [Messages per core-second at a p99 of 250 ms](capacity-comparison.md#rnostr-at-an-equal-p99) | Those of three rnostr 0.4.8 relays: 1,721 and 2,490 | **Missed:** 424 and 590 in the same rounds | 11f64a2, 1e66e55 |
| Messages per core-second against five NATS 2.15.1 servers, with deletion | | 675 (670–754) against 2,697 (2,402–2,777) | ce4eec5 |
| The gain of a [profile-guided build](../docs/benchmarking.md#profile-guided-build) | | 16% of an empty poll. The gain per message was within the noise | 446b314 |

Neither rnostr nor NATS has onion routing, tokens or receipts.

### Other figures

[The whole fleet, and cores per million devices](../docs/scaling.md),
[a relay with a full store](../docs/storage.md#measurements), [repair](../docs/replication.md#measurements),
[survival under churn](../docs/simulation.md#survival-under-churn), [settling a fleet day](../docs/credit.md#cost-of-a-fleet-day),
[validators](../docs/validators.md#measured-figures).

## Scaling

All runs use release builds. The reports and series are in [data/](../docs/data), and `tools/plots/run` draws the plots.

### The whole fleet on 1,000 cores

**Version 0.4.0 still misses its target of 650 ms in the rollover.** `workloads/fleet-window.toml` ran once at each of two commits, on 125 eight-core machines. At 1789a82 the window's p99 was 11.8 s.
At 6d468a6, on slower machines, it was higher. Both runs ended their short drain with messages undelivered. [The journal](fleet-time.md) shows where the time went. The last complete run is of version 0.2.0:

`gullwing-bench run workloads/fleet.toml --settle --hosts FILE --machine-faults FILE --traces FILE` runs 3,000 relays and
4 million devices for 17 minutes, with a peak of 8,700 messages/s, a rollover and churn. These figures are from one run, of commit c151b42 with
2d1c7ef, 7ce7bc1 and 5270e3a applied.

**The machines carry the peak, but the rollover at the peak overloads them.** Sends were slow for about two minutes, and every message was delivered.
The same build [collapsed on fewer, larger machines](#congested-networks).

| Machines | Ran |
| --- | --- |
| 241 with four cores | 6 to 18 relays, three per operator, and 16,600 simulated devices at a slightly lower priority (`nice` 2). Operators were placed by their role and the machine's speed. |
| 6 with four cores | 90 relays. They lost power, paused or were partitioned for about 32 s, from 20 s into the rollover window. |
| 1 with eight cores | The validators, the issuer and the coordinator |

Each machine ran one agent per operator and one for its devices, and the report and the fault file count agents as machines.
The machines were virtual and differed in speed by a factor of 2.3. Their network was tunnelled, with an MTU of 60,000, and the tunnels used the
same cores. The latencies are the medians of each second's percentiles.

| Interval | Messages/s | Polls/s | Send to saved, p50 / p99 | Cores: relays, devices | Median machine |
| --- | --- | --- | --- | --- | --- |
| 60–240 s | 2,900 | 60,000 | 272 / 488 ms | 56, 62 | 33% busy |
| 240–480 s, the peak | 8,700 | 60,000 | 276 / 460 ms | 84, 81 | 43% |
| 480–500 s, the rollover window | 8,700 | 124,000 | 1.5 / 67 s | 192, 219 | 98% |
| 500–540 s, the same with the failures | 8,700 | 125,000 | 1.8 / 53 s | 191, 208 | 97% |
| 540–600 s | 8,700 | 61,000 | 0.33 / 4.4 s | 133, 113 | 60% |
| 600–720 s, the rest of the peak | 8,700 | 60,000 | 282 / 480 ms | 102, 96 | 53% |
| 780–900 s | 2,900 | 60,000 | 274 / 452 ms | 77, 81 | 45% |

In the window every device polls, and 1.4 million waiting messages are delivered. That takes 5 million packets a second. The tunnels then used about
340 cores, and the hosts withheld another 130. The tunnels' own round trip rose from 2 ms to a median of 32 ms and a p99 of 140 ms.

| Measure | Target | Result |
| --- | --- | --- |
| Saved and delivered, of 5,394,962 messages | all | all |
| `late_deletion`, of about 27 million fragments | 0 | **Missed:** 14,875 |
| Other violations | 0 | 0 |
| Credit | settled | Settled without a failed audit, but **18 relays missed their claims** |
| Rollover send to saved, p99 | 650 ms and the tunnels' delay | **Missed:** 58 s |
| The increase of that p99 when machines fail | 230 ms | Not measurable under the overload |
| The busiest operator's relay CPU against the mean, in the busiest 5 s | 2 | **Missed:** 2.54. The busiest class averaged 1.5, and the machines' speeds [add to that](load-balance.md). |

- **Slow sends.** 187,731 sends took over 3 s, and all but six began in the overload, between 480 and 617 s. 93% came from the 144 machines whose devices
  fell over a second behind their schedule, by up to 35 s. That delay counts in the latencies. In five of the other six, the first four guards did not respond. The last waited
  6 s before it repeated a put, as a client does after reports of overload.
- **Late deletions.** They belong to about 3,000 messages that were delivered in the overload, 98% of them on those machines. Most were still at every holder, so
  no acknowledgement had arrived. Such fragments [wait for the next poll](../docs/overload.md#limits), which most devices make every 15 minutes.
- **Missed claims.** In the settle stage an epoch lasts 2 s, so 3,000 relays have seconds for what they normally do in two days. The ledger rejected
  a transaction of 18 relays because its window had closed.

### Cores per million devices

| Work | Mean load | Peak | Rollover at the peak | Source |
| --- | --- | --- | --- | --- |
| Relays, with cover, anti-entropy and repair | 14.0 | 21.1 | at least 48 | The run above |
| Validators and an idle issuer | 0.15 | 0.15 | 0.2 | The same |
| Token issuance | 0.3 | 0.9 | 0.9 | 425 µs per token, in one `capacity` run of that build on a busy machine |
| Receipt verification and claims | 0.1 | 0.4 | 0.4 | 169 µs per envelope, likewise |
| Audits | under 0.01 | under 0.01 | under 0.01 | [A fleet day's settlement](../docs/credit.md#cost-of-a-fleet-day) |
| **Total** | **14.6** | **22.6** | **at least 49** | |

While polls still ask for yesterday's address, the relays need about 5 more. The figures omit the tunnels and the emulated delay. The run starts with empty stores, so
they also omit the anti-entropy and repair of older epochs.

### Congested networks

One machine's tunnel carries 40,000 to 60,000 packets a second, and queues the rest for a minute or more. **In the runs that exceeded this on many machines, the
network did not recover.** [The journal](congestion.md) has the details.

| Machines | Workload | Result |
| --- | --- | --- |
| 122 with eight cores and 6 with four | `fleet.toml`, with the build above | The peak took 37% of the CPU. The rollover filled the tunnels, and clients that reached no guard kept them full with TCP dials. The run was stopped at 620 s. Clients now dial less, which has not been tested at this size. |
| 24 with six cores, so 125 relays each | `fleet-peak.toml` with 200,000 devices and 1,800 messages/s, and a slightly earlier build | Saturated from the peak on. 26% of the messages were not saved, and 31% were `lost`: undelivered at the end of the drain. Most packets were replication, or carried no cell. |

The peak has not been run on 1,000 one-core machines with this version. [An earlier one](scaling.md#other-runs-on-several-machines) carried an eighth of the load there.

### One machine

`gullwing-bench run workloads/scaling/relays-N.toml --load-series FILE` at commit 5660489 on a 32-core AMD EPYC virtual machine, with
about one core per 100 relays. Each relay has 1 poll/s and 0.1 messages/s, a twentieth of the fleet's polls. Nearly
every cell then wakes a process, so the costs are far above those at capacity. Every message was delivered, without a
violation. Figures are relay CPU in ms: the median and range of four runs, side by side on separate cores, and one run at 3,000.

| Relays | Poll, with all background work | Message | First message to a contact | Services, cores |
| --- | --- | --- | --- | --- |
| 60 | 2.05 (1.97–2.15) | 10.9 (7.25–14.9) | 13.2 (11.3–15.6) | 0.07 |
| 300 | 2.40 (2.05–2.73) | 11.5 (10.1–13.9) | 14.7 (12.2–15.2) | 0.10 |
| 1,000 | 2.47 (1.95–2.92) | 10.0 (5.60–15.0) | 14.5 (12.8–16.0) | 0.17 |
| 3,000 | 2.51 | 15.8 | 17.7 | 0.33 |
| Largest ratio to 60; target 1.5 | 1.22 | 1.44 | 1.34 | |

A message's cost is a small difference between two stages. It varies more between runs than between sizes, so the last two ratios
are within the target but **do not establish it**.
A first message in a large network that has just started also opens about seven sessions between the relays of its path. The schedule lag
exceeded 50 ms in most runs from 300 relays up, so these runs do not measure latency.

![Relay CPU per poll and per message, by the number of relays](../docs/scaling.png)

At the fleet's load per relay (`fleet-load-N.toml`, one run each at commit 888f5f8), the largest size that was run is 120 relays with 160,000
devices. All relay CPU divided by the polls was 1.74 ms at 60 relays and 1.80 ms at 120, and the p99 of send to saved was
592 and 572 ms.

## Commit 8e1bc8a against version 0.3.0

Commit 8e1bc8a lies between version 0.4.0 and b042e5ce. A figure with a range is the median of three alternating runs on 32 cores.
Its packets are not comparable with the later `packet_count`.

`rollover-window.toml` has the fleet's backlog and load per relay, with 80,000 devices on 60 relays. It ran alone, and the other two
side by side. Every message was saved and delivered, without a violation. Times are in ms.

| Workload | Measure | Target | a67b550 | 8e1bc8a |
| --- | --- | --- | --- | --- |
| `rollover-window` | Packets in the window, millions | | 7.68 (7.56–7.71) | 4.30 (4.29–4.31) |
| | Relay CPU in it, s | | 327 (306–386) | 159 (155–161) |
| | Device CPU in it, s | | 418 (391–466) | 188 (181–190) |
| | Its sends, p50 | 270 | 421 (420–470) | 263 (262–263) |
| | Its sends, p99 | 430 | 439 (434–769) | 424 (423–424) |
| | Poll to delivered, p99 | 1,500 | 1,060 (1,042–1,212) | 1,273 (1,190–1,347) |
| | Its p99.9 | | 1,598 (1,527–2,021) | 2,630 (2,615–2,658) |
| `rollover-lossy`: 1% loss and 20 ms of jitter | The window's sends, p99 | 580 | 544 (543–1,320) | **Missed once:** 538 (538–592) |
| | Their p99.9 | 900 | 713 (711–1,610) | **Missed:** 925 (916–950) |
| | Poll to delivered, p99 | 1,500 | 2,355 (2,353–2,847) | **Missed:** 2,718 (2,531–2,806) |
| | Bytes per device | | 18,303 (18,162–18,738) | 9,065 (9,020–9,080) |
| `backlog`: one device returns to 5,000 messages | Poll to delivered, p99 | 3,500 | 7,754 (7,582–8,274) | **Missed:** 5,526 (5,382–5,681) |
| | Sends, p99 | | 423 (422–498) | 568 (568–568) |

The host was short of CPU in the slowest run of a67b550. The newer commit's slower sends in `backlog` were [a defect of a network's first minute](bugs/first-directory-delays-sends.md), since fixed. Its slower polls are not traced. Packets are the kernel's count, which has
each datagram between relays twice. Part of the devices' gain is in the load generator, and [saves a phone nothing](device-cpu.md).

The targets for cost are relative to version 0.2.0, and **all three are missed**. At commit fdd4589, packets were 0.78 of its count against
a target of 0.55. Relay and device CPU were 0.97 and 0.83, against 0.70.

With `rollover.toml`, `steady.toml` and `smoke.toml` side by side, commit 7ca1a2b saved the rollover's sends within 422 ms at the p99, but its polls took 2.2 s.
That load [overloaded the baseline e680037](final-checks.md#against-the-baseline), so it gives no ratio.
