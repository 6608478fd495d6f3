# Where the fleet's time goes

## Questions for several machines

One machine holds 60 relays, whose links are dense and whose packets cost no tunnel. It cannot answer these:

1. At 3,000 relays and 4 million devices on 1,000 cores, which resource does the rollover exhaust, and on which machines? What costs appear only at that size: sessions between relays,
   anti-entropy in separate packets, directory updates, TCP?
2. Does the rollover still saturate a machine at the fleet's load per machine? 20 four-core machines answer that, with 5404910 as the control.
3. After the changes to the poll, does the window hold at full size?

## Before the changes

One run of `workloads/fleet-window.toml` at 1789a827: the whole fleet, with the backlog of `fleet.toml` built in 170 s in place of 480. That costs a third of the machines' time, and is harsher,
because fewer apps have a ticket or a circuit. 124 eight-core virtual machines had about 24 relays and 32,000 devices each, in proportion to their speed, and one had the services. No machine was failed.
Four fifths were within 9% of the median speed, and the extremes were 0.64 and 1.26. The tables are from `tools/time-table`.

**The window's p99 was 11.8 s.** Of 3,061,252 messages, 443 were unsaved and 5,443 undelivered (`lost`) when the drain of 40 s ended, with some machines still saturated. There was no other violation.

| How long | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Send to saved, typical | 631 ms | 250 ms | One round trip through three hops, of 150, 50 and 50 ms |
| The slowest 1% | 11.8 s | 400 ms | The same after a handshake, which about half of the sends need |
| Poll to delivered, typical and slowest 1% | 1.1 and 35.5 s | 0.25 and 0.4 s | Likewise |
| The window's 7.4 million polls and 522,000 sends | 120 s | 60 s | The schedule |
| Their CPU time, spread over all cores | 46 s | about 6 s | The public-key operations alone: 17% of the relays' samples and 21% of the devices' |
| Packets a second, before the overload | 3.7 million | 2.6 million | One datagram each way per hop and holder: two addresses at three holders, or one holder for a frequent poll, and the deliveries and sends |

| Seconds from the rollover until a machine's | Half of the machines | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| Polls had all started | 61 | 66 | 99 | 33 |
| Polls had all ended | 91 | 95 | 120 | 25 |
| Sends were all saved | 83 | 105 | 119 | 15 |

| Phase, ms | Lag | Link | First request | First response | Result | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Send, typical | 3 | 93 | 16 | 437 | 87 | 636 |
| Send, slowest 1% | 26 | 1,690 | 663 | 7,935 | 9,130 | 19,444 |
| Delivering poll, typical | 36 | 207 | 10 | 516 | 303 | 1,072 |
| Delivering poll, slowest 1% | 6,919 | 9,452 | 1,643 | 6,066 | 6,241 | 30,321 |

| Percent of a machine's cores, until 90% had finished | Mean | Maximum |
| --- | --- | --- |
| Computing: relays | 14 | 18 |
| Computing: devices | 22 | 29 |
| Sending: the kernel time of both | 10 | at most 16 |
| Sending: the tunnel, interrupts and the emulated delay | 25 | at most 30 |
| Withheld by the hypervisor | 4 | 22 |
| Idle, waiting for the disk, which was busy 35% of the time | 2 | 3 |
| Idle, waiting for requests or responses | 24 | 74 |

Relays waited 2.5 s for a core per second of CPU time. **The last machines were slower, and had no more work.** Three of the last four were 5 to 10% idle against 20% in the first half, and
the hypervisor withheld up to 24% of their cores. Their polls started up to 39 s late.

**The machines were busy, and then the overload fed itself.** The polls stayed at 125,000 a second:

| Seconds into the window | Median machine | Devices' datagrams to receive guards, k/s | New sessions, k/s | Refused connections, k/s | Send p99 in the middle second, s |
| --- | --- | --- | --- | --- | --- |
| 0 to 5 | 66% busy | 445 | 54 | 0 | 0.7 |
| 20 to 25 | 76% | 596 | 61 | 1 | 2.0 |
| 40 to 45 | 91% | 1,054 | 93 | 13 | 8.0 |
| 50 to 55 | 95% | 1,362 | 150 | 95 | 19.4 |

Only this size showed the following:

- Relays reported peers as unreachable, 6,000 times a second when quiet and up to 59,000 in the window. I took them for live ones, but by calculation most were the 143 that are down from the start.
- Established TCP sockets grew to 1.5 million, although UDP worked.
- Replication sent up to 450,000 packets a second after the overload.
- Page faults and interrupts had about a fifth of the devices' samples, and 15% of the relays'.
- With the median machine only 43% busy, the p99 was already 656 ms. A send through one slow machine waits for seconds.

**Wrong guess:** that the window saturates the fleet from its first second, as it did on four-core machines. So fewer packets are not enough: a slow guard must also cause less work, and a slow relay one hedge.

## The rehearsal

`fleet.toml --scale 0.08` on 20 four-core machines each, for 6d468a6b and for the control 5404910, once and at the same time. The machines had equal loads, and the control's were 8% slower.
Both saved and delivered all 431,042 messages without a violation.

| In the window | 5404910 | 6d468a6b |
| --- | --- | --- |
| Send to saved: p50, p99 and p99.9, ms | 438, 1,158, 2,712 | 397, 785, 1,029 |
| Poll to delivered in the whole run, p99 in ms | 1,443 | 1,735 |
| Packets between machines, k/s | 302 | 201 |
| Relay and device CPU, s | 773 and 945 | 738 and 873 |
| The median and the busiest machine | 69% and 98% busy | 64% and 99% |

**The target of 650 ms was missed, and the control did not collapse, so this predicts little.** The busiest machines were those from which the hypervisor withheld 25 to 48%.
The newer build's generator also gives polls a lower priority, which favours its sends. One of its deliveries took 61 s, [probably after two close polls](bugs/second-close-poll-misses-hedged-message.md).

## After the changes

The same workload and size at 6d468a6b, with [chains](holder-chains.md), [one datagram per poll](one-datagram-polls.md), shorter deliveries and the avoidance of slow relays. **It was worse.** The machines were other ones:
the hypervisor withheld three times as much, and their speeds ranged from 0.33 to 1.41 of the median. The load followed the speed to the power of 1.5, in place of 0.8. So the two runs do not measure the changes.

I released the machines while the coordinator was still writing its report, so there is no p99 of the whole window and no count of violations. The series survived. Three machines, which were saturated, stopped reporting during or after the window.
When the records ended, 8,014 messages were unsaved, and 58,252 saved ones undelivered. Both include those machines' missing records.

| | Before | After |
| --- | --- | --- |
| Send to saved, the window's median second: p50 and p99 | 0.62 and 3.3 s | 0.85 and 16 s |
| Seconds until half, 90% and all of the machines had ended their polls | 91, 95, 120 | 92, 103, 120 |
| The same for their sends | 83, 105, 119 | 90, 117, 120 |
| Percent of the cores, until 90% had finished: computing | 35 | 36 |
| Sending | 35 | 34 |
| Withheld by the hypervisor; its maximum | 4; 22 | 12; 65 |
| Waiting for the disk | 2 | 1 |
| Waiting for requests or responses | 24 | 17 |
| The median machine in the first 5 s, and 20 s later | 66 and 76% busy | 74 and 88% |
| Relay and device CPU in the window, s | 13,000 and 17,900 | 14,400 and 16,500 |

The last machines again had no more work than the others. They were 3 to 9% idle against 13%, and their polls started 9 to 60 s late.

| Thousand packets a second | Before: first 5 s | 40 s later | After: first 5 s | 40 s later |
| --- | --- | --- | --- | --- |
| Devices and receive guards | 948 | 2,039 | 678 | 1,757 |
| Polls: guards and middles | 710 | 967 | 650 | 822 |
| Polls: middles and storage, with chains | 1,506 | 1,715 | 1,217 | 1,478 |
| Sends | 265 | 505 | 315 | 558 |
| Acknowledgements and probes between relays | 21 | 91 | 111 | 510 |
| Replication | 32 | 116 | 26 | 119 |
| New sessions of polls, which are not packets | 54 | 93 | 58 | 131 |

## What stood in the way

1. **The overload still feeds itself.** Packets between devices and receive guards still grow 2.6-fold, and sessions more than double, while the polls stay constant. The changes cut the cost of a poll that succeeds, and not that of a late one.
2. **The changes added a new feedback.** Acknowledgements and probes between relays grew five-fold. One counter has both, so the cause is not shown. By calculation, each relay in a hint about slow ones costs
   5,000 packets, because 333 guards probe it four times in two sessions. The links of a chain also need acknowledgements of their own, and 19,000 to 49,000 chains a second were late.
3. **CPU time did not follow the packets.** Relays and devices need about 400 cores in the window's first seconds, and the tunnels and delays 250. That leaves no reserve on a host that withholds a fifth of its cores.
4. **A send touches about eight machines,** so one saturated machine of 125 delays 6% of the sends. Even at 49% busy, the p99 of single seconds was 560 to 820 ms.
5. Established TCP sockets still grow, to 1.2 million before the rollover.

A 32-core run shows none of 1, 2 and 5. Not tried: a profile-guided build, no devices on the slowest machines, and `fleet.toml` itself, whose apps more often have tickets and circuits.

## The generator's share of a send's latency

In the rehearsal a typical send took 397 ms, and on one machine 263 ms. One machine has neither tunnels nor a hypervisor that withholds cores, so it cannot answer this question:
at the fleet's load per machine, how much of that difference is the wait of relays and delay lines behind the simulated phones' polls, and which scheduling policy removes it?
Ten eight-core machines answer it, in one run that alternates the policies every 10 s.

The run was of f4fde224 without LTO: 240 relays and 320,000 devices, with 8,100 polls a second. Each cell is the median of 16 to 32 seconds' percentiles of send to saved, p50 and p99 in ms.

| Poll threads | Delay lines | 1,400 messages/s, 60% busy | 2,240 messages/s, 66% busy |
| --- | --- | --- | --- |
| `nice` +5, as before | Normal | 293, 489 | 327, 579 |
| The same | Real-time | 307, 520 | 334, 597 |
| `SCHED_BATCH`, `nice` +12 | Real-time | 286, 473 | 324, 599 |
| `SCHED_IDLE` | Normal | 315, 527 | 312, 535 |
| The same | Real-time | 295, 493 | 315, 549 |
| The same, and a time slice of 0.3 ms for relays and sends | Real-time | 292, 487 | 315, 545 |

At the lower load the differences are the hosts' noise. At the higher one, `SCHED_IDLE` gains about 45 ms of the p99, and nothing else gains anything. It became `run --idle-polls`.

- **Wrong guess:** that the delay lines wait for a core. The tunnels' own round trip, 4 ms at the median and 30 ms at the p99, explains more.
- One machine was saturated in the first 40 s, and the p99 of every other machine's sends was then about 1 s. It had been the fastest beforehand, and so had 15% more load. A short measurement of speed predicts the withheld CPU time poorly, so fast machines should get no larger share.
- The run reported 40,005 messages as `lost`. That was my error: a drain of 5 s is too short for the last poll of every recipient.

## The whole workload

The question that only the full size answers: after the feedback between devices and guards and that between relays are removed, does `fleet.toml` hold at 3,000 relays and 4 million devices on 1,000 cores,
with machines failing in the window, and does it settle? The rehearsals cannot show it, because 240 relays have dense links and neither feedback appeared there.

A second question followed from that run. Its build, c217a41e, let a client steer a delay that guards reported, which could reveal a victim's guard. The fix covers fewer late requests, and five more fixes changed the polls.
Does the window still hold without that leak, and are the polls that missed a saved message gone? Only the full size showed either. The settlement has not changed, so the second run omits it.

Both ran on 122 eight-core machines with devices, beside four that failed. They had a p99 of 907 and 886 ms in the window, where 0.2.0 had 58 s, and no violation. Before the failures it was 854 and 751 ms, and
during them 944 and 938. The window's polls had a p99 of 6.8 and 4.0 s. Only the first settled, without a missed claim. The runs took 470 and 400 core-hours, so neither was repeated.

**The gain cannot be divided among its causes.** Since the runs of `fleet-window.toml`, these changed together: [late polls](late-polls.md), [the feedback between relays](relay-feedback.md), the
[profile-guided build](profile-guided-build.md), `--idle-polls`, leaving out the ten worst of 133 machines, and the workload. `fleet.toml` is the lighter one, and `fleet-window.toml` was not run again.
The run of 0.2.0 had the same workload, but four-core machines, a plain build and no idle polls.

| Thousands a second | `fleet-window.toml` at 6d468a6b: first 5 s, and 40 s later | `fleet.toml` at eee304b1: 5 s into the window, and 45 s later |
| --- | --- | --- |
| Datagrams between devices and receive guards | 678, 1,757 | 623, 668 |
| New sessions of polls | 58, 131 | 52, 51 |
| Acknowledgements and probes between relays | 111, 510 | 54, 154, with 96 relays down |
| Replication | 26, 119 | 47, 246, likewise |

In the first run about 25 messages waited for the next poll, up to 396 s, although they had been saved just before one. That fits [the second of two close polls](bugs/second-close-poll-misses-hedged-message.md).
With its fix, the second run's slowest delivery took 41 s, on a saturated machine.

## Where the time goes now

These are from the second run.

| How long | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Send to saved, typical | 388 ms | 250 ms | One round trip through three hops |
| The slowest 1% | 886 ms | 400 ms | The same after a handshake |
| Poll to delivered, typical and slowest 1% | 0.69 and 4.0 s | 0.25 and 0.4 s | Likewise |
| Until the window's last operation ended | 104 s | 60 s | The schedule |
| The CPU time of relays and devices, spread over all cores | 22 s | about 6 s | The public-key operations alone |
| Packets a second | 3.1 million | 2.6 million | As above |

| Seconds from the rollover until a machine's | Half of the machines | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| Polls had all started | 60 | 60 | 82 | 22 |
| Polls had all ended | 81 | 86 | 104 | 18 |
| Sends were all saved | 61 | 61 | 64 | 3 |

| Phase, ms | Lag | Link | First request | First response | Result | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Send, typical | 2 | 2 | 3 | 357 | 29 | 393 |
| Send, slowest 1% | 4 | 173 | 17 | 699 | 205 | 1,099 |
| Delivering poll, typical | 10 | 162 | 3 | 470 | 41 | 685 |
| Delivering poll, slowest 1% | 8,107 | 324 | 110 | 1,074 | 1,350 | 10,965 |

| Percent of a machine's cores, until 90% had finished | Mean | Maximum |
| --- | --- | --- |
| Computing: relays | 11 | 27 |
| Computing: devices | 13 | 18 |
| Sending: the kernel time of both | 8 | at most 17 |
| Sending: the tunnel, interrupts and the emulated delay | 24 | at most 41 |
| Withheld by the hypervisor | 5 | 49 |
| Idle, waiting for the disk | 3 | 4 |
| Idle, waiting for requests or responses | 38 | 75 |

The last machine had no more work than the others, but its host withheld 42% of its cores.

## What stands in the way

1. **The network between the machines adds about 100 ms to a send in the window.** A typical first response takes 357 ms against 250, although the median machine is a third idle. Each tunnel then carries about 25,000 packets a second,
   at which [its round trip was once measured](scaling.md#choosing-the-machines-size) near 16 ms, and a send crosses it three times each way. I did not separate that from the waits for a core. After a handshake, 140 ms of the target remain.
2. **No hedge fits the target.** One after a handshake ends at 730 ms at best, so fewer than 1% of the sends may meet a late or silent relay. Avoiding one takes 2 s to start. 2.2% of the sends took over 650 ms before the failures, and 6.6% just after them.
3. **One saturated machine of 122 decides the polls' tail.** It had 0.8% of the devices and 93% of the deliveries over 10 s, mostly as lag before their polls started. A phone would not have that lag, but it counts.
4. Replication quintuples while 3% of the relays are down, and each machine still has about 10,000 TCP sockets, probably between relays. Neither was traced.

Not tried: six-core machines, which have fewer packets per tunnel; moving devices off a machine that its host starves; 15 million devices.

The runs that followed are in [The fleet on ordinary machines](ordinary-fleet.md).
