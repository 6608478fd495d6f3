# From 60 to 3,000 relays

The results are in `docs/scaling.md`. This entry has what led to them.

## Problem

On one-core machines, relay CPU per poll was 4.3 ms with 30 relays and 6.5 to 9.1 ms with 300, and 100 machines saturated
at 800 devices each. Those runs differed in load per relay as well as in size, and reported totals only.
`--load-series` now records each 5 s, and the scaling workloads have a stage of polls, one of first messages and one of
repeated messages.

## Most of the growth was a difference in load

At equal load per relay, and before any change to the relay, the cost did not grow. One run each, on one 8-core machine:

| Relays | Poll, ms | Message, ms | Open files | Machine utilization |
| --- | --- | --- | --- | --- |
| 60 | 2.92 | 15.9 | 4,400 | 6% |
| 300 | 2.34 | 12.6 | 65,000 | 20% |
| 1,000 | 2.62 | 8.1 | 381,000 | 66% |

A message cannot really become cheaper. The likely cause is that waking an idle virtual core costs more than switching on
a busy one, which favours the large sizes. The final series therefore scales the cores with the relays, and shows growth.
Its cost per message is a difference of two noisy figures on a shared machine: 1,000 relays measured above 3,000, and the
ratio of 1.49 is no margin.

What does grow:

| Work | Growth | Action |
| --- | --- | --- |
| Links | 810 relays had 980,000 open files | Datagram sessions (`poll-cpu.md`) |
| A client's ranking of middles | A SHA-256 hash of each relay of a class and a full sort, per circuit and directory version | SipHash and a heap from which only the first few are taken. Not measured by itself. |
| The directory cache | 0.5 to 1.2 MB rewritten for most versions: 2 to 5 GB a day, by arithmetic | At most about 4 kB/s. After a crash, a large network's cache can be 5 minutes old. |
| Anti-entropy | Requests of different groups stop sharing packets | Unchanged. Repair depends on its period, and spreading the rounds would lose the batching that remains. |
| Catch-up at a start | A session with each of about 550 peers | Unchanged. A wiped relay with a slow clock cannot tell that it is not new. The load generator spaces the starts instead. |
| Heartbeats, directory service | 0.06 to 0.27 cores for all services | None needed |

## Why a first message costs more

I profiled 60 relays on one core and 1,000 on ten at the same time (8726cf4, one run), and subtracted 10 s of polls from 10 s
of polls with first messages.

| Relay CPU per first message, ms | 60 relays | 1,000 relays |
| --- | --- | --- |
| AWS-LC's Ed25519, which signs and verifies TLS handshakes | 0.28 | 0.92 |
| X25519, the rest of AWS-LC, rustls | 1.83 | 2.72 |
| Allocation | 0.97 | 1.40 |
| All else | 9.54 | 9.95 |
| Total | 12.6 | 15.0 |

The growth is handshakes: about seven per message at 1,000 relays, judging by the Ed25519 time. The ratio here is 1.19. The
earlier 1.62 compared runs at different times on a shared machine, which ranged from 9.5 to 17.9 ms at one size. Sizes should
run side by side.

That guess was wrong. Four runs side by side at 9934c45 gave 9.45 ms at 60 relays and 16.5 at 1,000, and one at 3,000 gave 17.7.
The largest ratios are 1.05 for a poll, 1.51 for a message and 1.88 for a first message, against 1.16, 1.49 and 1.62 at 888f5f8
(10.9, 17.5 and 16.6 ms for a first message). The large sizes cost about as much as before, and 60 relays less.

Nothing was changed, and none of these was built:

| Option | Why not |
| --- | --- |
| The first cell in the first packet, under static keys | Saves a round trip and two wake-ups. But onion layers use static keys too, so the session is the only forward secrecy that a cell has. |
| Three key agreements in place of TLS's signatures | By the primitives' costs, 0.1 to 0.2 ms per handshake, or under 0.1 of the ratio, for a second handshake protocol. |
| Open all sessions at the start | Only moves the cost out of the measured interval, and an idle relay would pay it hourly. |

At the fleet's peak a senders' middle puts about 130 fragments a second on 1,000 relays, so it has nearly all its sessions
within half a minute, and keeps them for an hour.

## The devices

A fifth of the device profile was Edwards arithmetic: every poll derived the mailbox's public keys and the epoch's key
again, and repeated one signature per relay. With these cached, a poll on an open connection fell from 843 µs (773–881) to
621 µs (603–656), in three alternated runs of 2,000 devices. The rest is X25519 for new circuits, the kernel, and a flat
tail. Memory, about 55 kB per device in a rollover, never limited a run and was not reduced.

### Second pass

At three times the rollover load the devices took two thirds of the machine. I profiled rollovers of 30 s with 10,000 to
70,000 devices. With the device cores saturated, about 40% is public-key work that the protocol requires, 17% is sockets and
their emulation, and the rest is flat. Other jobs moved the totals by 15% between runs, so small gains are profile shares.

| Change | Its own gain | Kept |
| --- | --- | --- |
| Up to 7,500 devices per process instead of 2,500, so 32 processes instead of 96 at that load | 4 processes instead of 12 on three cores: 38.2 and 40.5 s against 46.0 and 44.5, alternated | Yes. A starved process peaked at 2.1 files per device. |
| A loopback address per device | A TCP connect took 1,040 µs above 14,000 connections from one address to one server, and 55 µs with the change | Yes. UDP needs it too. |
| A mailbox's public keys are stored with its seed | Deriving epoch keys fell from 4.9 to 2.2%. Decoding the stored point added 1.2%. | Yes |
| A guard sample whose first members are active skips two allocations | 1.7 to 1.2% | Yes |
| Huge pages, in every other process of one run | 5% | No: it needs unsafe code and the allocator's mappings |
| A pause of 1, 3 or 10 ms before each wait for input, likewise | 0, 6 and 13% | No: it adds to the measured latency |
| Datagram sessions instead of TCP | None: 103 s against 99, one run each | For latency |

One guard had 14,398 links at that load, so I first took the port search for the whole cause. With the port range scaled to
40,000 devices, they took 114 s against 112 with the full range, while the relays took 69 against 82. So it explains a fifth
at most.

## Rehearsals on one-core machines

Three relays per machine, 2 minutes with a rollover and churn, one run per row. The coordinator's machine had 2 to 8 cores.

| Code | Machines | Devices each | Rollover p99, ms | Relay CPU per poll, ms | p95 utilization | `lost` |
| --- | --- | --- | --- | --- | --- | --- |
| TLS links, two phases | 9 | 1,000 | 754 | 3.9 | 74% | 0 |
| | 270 | 400 | 650 | 7.8 | 60% | 0 |
| Datagrams, three phases | 100 | 1,000 | 617 | 3.5 | 74% | 0 |
| | 100, 4 fail | 1,600 | 18,547 | | 100% | 21,491 of 34,920 |
| And admission control | 100, 4 fail | 1,600 | 940 | 2.9 | 98% | 0 |
| | 264 | 1,000 | 677 | 3.8 | 80% | 0 |
| | 1,000 | 1,000 | 26,886 | 4.3 | 100% | 12,966 of 173,395 |

- With three phases, two ninths of the machines forward every poll, and after a rollover each poll asks two epochs. Their
  packet rate quadruples in the window. From the third row on, the forwarding machines had no devices.
- The fourth row is a congestion collapse: the devices' machines also stayed at 100% through the drain. The fifth is the
  same workload.
- `rollover-overload.toml`, with the relays on 20 four-core machines and the devices on 30 (a4544bb), saved and delivered
  all 57,175 messages at a rollover p99 of 619 ms. One guard had 14,398 links, of a limit of 16,000.

## The fleet run

I expected 264 machines to predict 1,000, and that was wrong, as 10 had not predicted 100. Above 256 machines this
network opens a tunnel per pair on demand, in about 30 ms, and again after half a minute without traffic. A sampled
forwarding machine was 95% busy at 1,000 devices per machine, of which its relays had 14 points; the rest was tunnels and
time stolen by the host. Its guard refused 80 to 98% of new clients, and 42 machines had missing tunnels. That run also left
798 messages unsaved. Its drain lay inside the rollover window, and whether the messages would have arrived later was not
tested.

The full run therefore had 500 devices per machine, and none on the 45 machines that had shown tunnel faults. Sizes
between 500 and 1,000 were not tried. The 30 machines that were failed had no devices, so no send is excluded.

| Interval, s | Stage | Median of each second's p99, ms |
| --- | --- | --- |
| 0–60 | Warm-up: 143 relays are dead but listed, and no forwarding session is open. One second reached 13 s. | 1,618 |
| 60–240 | Base load | 1,124 |
| 240–440 | Peak | 923 |
| 440–480 | Relays probe their next hops | 712 |
| 480–503 | Rollover window | 943 |
| 503–540 | The same, with failing machines | 1,028 |
| 540–600 | The machines return | 939 |
| 600–720 | Peak | 697 |

The tail falls as the load rises, which points to the opening of sessions and tunnels and not to queueing. The run cannot
separate the two. The target was already missed in the window before the first machine was failed.

Five sends, all scheduled after 850 s, were not saved. The sender of the first was on a machine that hundreds of its
peers could not reach at the end of the run. The report names only the first, so the same cause is likely but not shown
for the other four.

## Failures and open problems

- The first attempt at 3,000 relays on one machine got a third of the CPU, and was stopped in setup. A datagram
  handshake that is late falls back to TCP, so a starved relay does both: there were 776,000 sockets. The second attempt
  still had 660,000 open files, so part of its relays' traffic used TLS links.
- A 270-machine rehearsal of 9 minutes was launched before its binary was built, and the machines idled. The fleet run was
  thus the first on several machines to outlast the deletion deadline.

## 100 machines with client datagrams

One run each, before handshake timers allowed for a device's own delay (`overload.md`).

| Devices per machine | Rollover p99, ms | Poll to delivered p99, ms | Schedule lag p99 | Unsaved | `lost` |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 454 | 809 | 4 ms | 0 | 0 |
| 1,600, and 4 machines fail | 1,180 | 9,863 | 99 ms | 0 | 0 |
| 2,400 | unfinished | unfinished | 6.9 s | 665 of 52,102 | 1,773 |
| 4,000, simulated on ten further 8-core machines, and 4 fail | 126,000 | 170,000 | 16 s | 7 of 86,946 | 431 |

The last run had a drain of 120 s. Until the rollover it carried the fleet's peak load per relay with each second's p99 at most
642 ms. Then exactly ten machines, as many as simulated devices, saturated for two minutes, while the median machine was 20 to 30%
busy. That fits the devices' hedging. They also had 40,000 devices per address, which exceeds the usual range of ephemeral UDP
ports. The two were not separated, so the run does not show what the relays can carry.

## The whole fleet on 223 machines

Above 256 machines the network opens tunnels on demand, and one core has no reserve for them. So this run used fewer and larger
machines, each with four or five agents of three relays. Two ninths of the 1,000 operators forward the polls, so 222 machines had about one each.

### Rehearsals

`fleet-peak.toml` scaled, one run per row. Each had a further machine for the services.

| Commit | Machines × cores | Relays | Devices | Messages/s | Relays failing in the window | Rollover p99 / p99.9, ms | `lost` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 51afa88 | 5 × 8 | 60 | 80,000 | 174 | 20% | 1,075 / 1,869 | 0 |
| 51afa88 | 24 × 6 | 324 | 432,000 | 940 | 4% | 630 / 833 | 0 |
| 51afa88 | 24 × 6 | 3,000 | 200,000 | 1,800 | 4% | unfinished | 50,120 of 215,316 |
| 9e226b0 | 66 × 4 | 3,000 | 150,000 | 750 | 3% | 976 / 2,043 | 0 |
| 62b9fc8 | 222 × 8 | 3,000 | 4,000,000 | 8,700 | 3% | 964 / 1,373 | 0 |

The second row has the last one's load per machine, and predicted its CPU within a third but not its tail. Both defects appeared only
with 3,000 relays, so rehearse with the real number of relays and few devices too.

**Redials without a backoff.** In the third row each machine had 125 relays. The two slowest never recovered from the catch-up at the
start, although there was no client yet. Their tunnels carried about 40,000 packets a second and dropped up to 100,000, the round trip grew to
100 s, and one had 200,000 TCP sockets. A relay replaced an unanswered link every 5 s, so above a round trip of 2.5 s no attempt
could finish, and the attempts kept the queue full. The load then saturated the other machines too, and two more were failed after the window. The timeout now grows to 13 s
while handshakes are slow (510a470). That run was not repeated, and there is still no backoff, which would delay the recovery from a partition.

**A silent substitute.** In the fourth row `--slow-sends` showed sends of 2 to 21 s, often to the same storage relays. A substitute for
a late put is alone on its path, so its silence was attributed to the middle. The rule for a single destination did not apply, because
the late put counted as a second one. The client then tried other middles with a backoff, and not the next relay. In a small network some middle
soon knows the failure and refuses, which hid this.

| Undetected silent relays, of the list's 10 | Slowest combination before, ms | After (2b60f57) |
| --- | --- | --- |
| 1 | 880 | 880 |
| 2 | 20,880 | 1,210 |
| 3 | 21,210 | 1,540 |
| 4 | 41,210 | 1,870 |
| 5 | 41,540 | 20,550 |

These are simulated times over TCP, for every combination. If the top five are all silent, nothing answers, and the client backs off as
under overload. The change was not measured by itself on real machines.

### The remaining miss

| Interval, s | Stage | p99, ms | p99.9, ms | Sends above 900 ms |
| --- | --- | --- | --- | --- |
| 60–75 | Peak | about 500 | 884 | 0.05% |
| 75–90 | Rollover window | 699 | 892 | 0.09% |
| 90–100 | Seven machines fail | 1,100 | 1,649 | 3.9% |
| 100–110 | | 992 | 1,345 | 2.0% |
| 110–125 | | 847 | 1,111 | 0.7% |
| 125–135 | Six return | 993 | 1,674 | 1.9% |

The target allows 1% above 900 ms, and the window had 1.5%. The likely causes, which the run does not separate:

- A relay learns of a failure only from its own requests. By arithmetic a senders' middle uses one storage relay every 8 s, and a guard one
  middle every 13 s, which fits the decay. An undetected failure costs 730 or 850 ms on an ideal network.
- The tunnels' p90 round trip rose from 5 to between 30 and 40 ms in the window, and the p99 rose by 200 ms before any failure. That is more than
  those two cases have to spare. The 24-machine rehearsal had 8 ms at the same packet rate per machine.
- Returning relays get a new link from most of their peers at once, and are used again while they are still slow. A paused and a partitioned
  machine that I examined had a round trip of 2 s for 10 s, and 26,000 TCP sockets: the redials of the third rehearsal, on a smaller scale. 48 of
  the window's 60 sends above 3 s are in its last 10 s.

Not tried: probing an operator's other relays when one falls silent, and a shorter first hedge timeout. A dozen sends took over 3 s
before the machines returned, up to 21 s, and the record does not show why. The largest utilization in the series is 100% from 95 to 125 s. That is
probably an artefact of the paused agents, which recorded those intervals when they resumed. No machine with devices was above 85% when sampled.

The run took 8 minutes of the machines' time: 150 s to start them, 20 s to copy the program, 37 s of setup, 200 s of load and drain,
and 2 s for the last records. A destroyed machine delays the report by a minute, so the coordinator now logs when the others can be released.

### The load generator at 20,000 devices per machine

| Resource | Peak |
| --- | --- |
| UDP sockets | 16,000 per machine, or 2,000 per process |
| Memory | 85 MiB per process of 2,500 devices, and 1.4 GB per machine with its relays |
| Schedule lag, p99 | 5.7 ms, and no machine above 50 |

I expected to run out of ephemeral ports, and widened their range to 49,000. The default of 28,000 would have sufficed, so
`experiments/shared-udp-ports.patch` was not needed.

The 2 s stalls of `client-datagrams.md` did not recur on any unsaturated machine, which includes the 1,600 device processes of the last run. Their
cause is still unknown. `rollover.toml` confined to eight cores saturates them and lags by 2.9 s, so a shortage of CPU has that symptom. A
real-time process on the development machine saw no pause above 0.15 s in 55 minutes, which does not support the guess that the
whole machine stops. The report now has `longest_machine_stall_ms` to tell the two apart.

At 900 relays the devices' second largest symbol, at 5.8%, was a loop around the binary search for a relay's entry. I took all of it for the
search. With a hash table it has 3.8%, and the functions that look up operators fell from 9.1 to 6.5% together, in one profile each.

## One machine, with Noise handshakes

Medians of relay CPU in ms, at 60 and at 3,000 relays. The two series ran on different machines.

| Commit | Poll | Message | First message | Largest ratios |
| --- | --- | --- | --- | --- |
| 9934c45 | 2.36, 2.39 | 9.06, 12.6 | 9.45, 17.7 | 1.05, 1.51, 1.88 |
| 5660489 | 2.05, 2.51 | 10.9, 15.8 | 13.2, 17.7 | 1.22, 1.44, 1.34 |

The ratios fell below 1.5 because the figures at 60 relays rose, within their noise. That is no evidence of a gain.

## The whole workload on 1,000 cores

The fleet ran at commit 5ca0824 on 248 four-core machines. All 5,394,962 messages were saved, 9 were `lost` and 134,620 fragments were deleted late. The rollover's p99 was 113 s.

| Interval | Messages/s | Polls/s | Send to saved, p50 / p99 | Cores: relays, devices | Median machine |
| --- | --- | --- | --- | --- | --- |
| 60–240 s | 2,900 | 60,000 | 286 / 514 ms | 74, 81 | 39% busy |
| 240–480 s, the peak | 8,700 | 60,000 | 289 / 495 ms | 106, 102 | 47% |
| 480–540 s, the rollover window | 8,700 | 114,000 | 11 / 101 s | 197, 278 | 98% |
| 540–720 s, the rest of the peak | 8,700 | 64,000 | 0.75 / 29 s | 212, 160 | 84% |
| 780–900 s | 2,900 | 60,000 | 289 / 504 ms | 110, 111 | 53% |

Two rehearsals with 3,000 relays preceded it: 200,000 devices on 24 six-core machines (fa986ce), and 150,000 on 66 four-core machines (cc06af0), with 1 `lost` and 8 missed claims.

**125 relays per machine** saturated again, now with nearly every message saved. Each machine had 80,000 to 110,000 TCP sockets. A
relay that was short of CPU took its peers for silent, sent hints about them (6,393 from one relay that received 19,035 cells), and
everyone dialed TCP. Hints and TCP fallbacks have had budgets since e85f53c. The run was not repeated with them.

**66 machines**, before those budgets, had a p99 of 825 ms against 976 ms earlier. The paused machine was still at 100% CPU three
minutes after it resumed. The one lost message had two holders on it and one on the machine that lost power, which fits, but was not shown.

**The fleet** had a p99 of about 500 ms at the peak with half of its CPU idle. The rollover doubles the polls and makes every one
build new circuits, and the median machine was saturated in the first 20 s. The faults began 4 s into the window, so the run cannot separate their
effect. One machine, sampled at 575 s, spent these percentages of a core: devices 79, relays 71, tunnels and their transport 155, and 64 stolen by the host. Its
guards had refused about a third of their connections, and had about 1,400 TCP links each: late handshakes make clients fall back to TCP, which costs more.
Sends were normal again only after the peak had ended, four minutes later.

The report describes five of each violation. All five lost messages were for one recipient, and all five late deletions were at one relay,
of messages delivered between 506 and 707 s. 134,620 fragments are the traffic of about ten relays. So a few relays may have stayed cut off from
their peers and from the middles after the overload, by a fault of ours or of the tunnels. Their metrics were gone when the report appeared.
The next section withdraws that guess.

Not run: the peak on 1,000 one-core machines. Next time, simulate the devices on other machines, keep every relay's metrics at the end of the drain, and fail the
machines later in the window.

### Tracing the late deletions and the lost messages

Established from the report, the code and tests on simulated time:

- **The descriptions are no sample.** The checker describes the first five violations, and iterates by relay and by recipient. They show only that one
  relay had five late fragments. An even distribution gives each relay about 47.
- **Deletion worked after the overload.** 147,064 fragments were undeleted. 134,620 belong to deliveries before 720 s, of which 1.9 million were during the overload.
  At most 12,444 belong to the 2.3 million later ones. A relay that stayed cut off would have kept both kinds.
- **Failed acknowledgements have this symptom.** A routine poll abandons them after a retry period of at least 4.5 s, or at once when two guards refuse it for severe
  congestion. No relay then has a tombstone until the next poll, which is a stated limit of P5. 70% of the devices poll every 900 s, and the drain
  skips a device without undelivered messages. `refused_acknowledgements_wait_for_the_next_routine_poll` reproduces the wait and the later deletion,
  also after a rollover. `overload.md` found the same in a smaller run.
- **The drain had barely ended.** Its polls saturated the median machine again, at 920 and 940 s, and the busiest was at 99% until 1,000 s.
  15,166 messages were undelivered at 980 s, 5,018 at 1,000 s and 9 at the end.

Hypotheses, which the run's records cannot confirm:

- All acknowledgements of about 27,000 messages failed, which is 1.4% of the overload's deliveries. Each such token would remain at all five holders.
- The lost messages are the end of the drain's backlog. That does not explain why one recipient's polls failed from 906 s on.

The unbounded handshake timeout, fixed in 73f709a, did not cause a loss by itself. A client made one poll with handshakes of 1 to 9 s, and then a full poll with
UDP blocked or up to three silent guards. That poll delivered in all 20 cases, after at most 25 s without the bound and 6.8 s with it. The test of that
commit passed without the bound, and the test network reported a constant round-trip time for a slow handshake. It now reports the duration, and a new test fails without the bound.

A reading of the links, sessions, dial budget, event loop, commits and rounds found no state that an overload makes permanent. Two can delay the recovery, and
neither was tested. The interval between failed handshakes grows to 10 minutes, while TCP fallbacks are limited to one a second. And the deferrable UDP
socket is read only while the other is empty, so it can starve for as long as clients saturate that one.

The next run should count late fragments by relay and by token, and record the outcome of each poll of a recipient with a lost message.

## Two more runs of the whole workload

`docs/scaling.md` has the figures.

### Choosing the machines' size

A tunnel is two single-threaded programs on each machine. I sent 440-byte datagrams from one machine to 120 others, which returned them. One run of 5 s per row:

| Packets/s each way | Cores used, of eight | Round trip, p50 / p90 in ms |
| --- | --- | --- |
| 7,500 | 1.5 | 2 / 3 |
| 15,000 | 2.1 | 2 / 4 |
| 30,000 | 2.0 | 16 / 22 |
| 45,000 | 2.4 | 18 / 26 |

It takes about two cores at any high rate, so 125 large machines leave more CPU than 250 small ones. Rehearsals with a twelfth of the fleet on ten eight-core
machines agreed. They had 26,000 to 29,000 packets a second per machine, and no violation:

| Commit | Relays that fail | Rollover p99 / p99.9, ms | Cores in the window: relays, devices | Median machine |
| --- | --- | --- | --- | --- |
| 22bcc0f, without LTO | none | 482 / 563 | 16.1, 19.6 | 67% |
| The same | 3.6% | 478 / 796 | 16.4, 19.3 | 64% |
| 3aceb08 with `overloaded-round-limit.patch` | none | 454 / 484 | 12.9, 16.3 | 62% |

**That prediction was wrong, and the run on 128 machines collapsed** (`congestion.md`). The rehearsals had their rollover at 75 s, as `fleet-peak.toml` does, when few messages
are waiting. In `fleet.toml` 1.6 million are, and the window's polls deliver them at three times the rate of the sends. Its first 5 s had 5.0 million packets a second, and I had
expected 3.2. A rehearsal needs the real backlog, so scale `fleet.toml` itself.

### 248 machines

With half the packets per tunnel, the CPU ran out first. Guards detect that, and refused 2.6 million connections.

| Measure | 5ca0824 | This run |
| --- | --- | --- |
| Relay and device CPU, s | 132,628 and 128,127 | 90,939 and 92,812. The delay between relays is no longer in the first. |
| Rollover p50 / p99, s | 6.9 / 113 | 1.7 / 58 |
| Each second's p99 is normal again | after the peak, at 720 s | at 620 s, and under 1 s from 580 s |
| `lost`; `late_deletion` | 9; 134,620 | 0; 14,875 |

The tail and the late deletions follow the machine that simulates the device, and not the relays. No machine held more than 155 of the late fragments.

| Longest lag of a machine's traced operations | Machines | Sends over 3 s | Over 30 s | Messages deleted late |
| --- | --- | --- | --- | --- |
| Under 0.3 s | 30 | 622 | 0 | 6 |
| 0.3 to 1 s | 67 | 13,335 | 0 | 42 |
| Over 1 s | 144 | 173,774 | 19,436 | 2,997 |

So phones with their own processors would have fared much better, though 1% of the window's sends took over 3 s even in the first row. Giving the devices a lower priority
probably made this worse, and I did not compare it.

`--traces` keeps the first 20 slow operations of each kind that a worker finishes for each minute. Under overload those are the mildest, so it had none of the polls whose
acknowledgements failed. It should keep the slowest too. It did show routine polls that ran for 30 s outside the overload, each repeating one short request through several
middles. Those are probably acknowledgements for a holder that is down.

Not run: the peak on 1,000 one-core machines. The repeated run took its budget.

## Figures of version 0.1.0

### The whole fleet at its peak

`gullwing-bench run workloads/fleet-peak.toml --hosts FILE --machine-faults FILE`, one run at commit 62b9fc8, without
profile-guided optimization: 3,000 relays, 4 million devices, 8,700 messages/s, a rollover and churn. That is the peak load of
`fleet.toml`, but for **140 s and a drain of 60 s** instead of 17 minutes. The first 30 s have a third of the messages, and
the rollover window has 126,000 polls/s.

| Eight-core machines | Ran |
| --- | --- |
| 200 | Up to 15 relays, three per operator, and 20,000 devices |
| 15, the slowest | Relays only |
| 7, with 96 relays | Relays only. They failed 16 to 21 s into the rollover window: one was destroyed, and two each lost power, paused or were partitioned for about 35 s. |
| 1 | The validators, the issuer and the coordinator |

The operators were distributed so that each machine had about the same load. The machines were virtual and differed in speed by a
factor of 2. Their network was tunnelled, with an MTU of 60,000. In the window its own round trip had a p90 of 30 to 40 ms, in
addition to the workload's delays.

| Measure | Target | Result |
| --- | --- | --- |
| Violations | 0 | 0 |
| Saved and delivered, of 1,045,827 messages | all | all |
| Rollover send to saved, p50 | | 461 ms |
| The same, p99 | 900 ms | **Missed:** 964 ms |
| The same, p99.9 | 1,500 ms | 1,373 ms |
| Poll to delivered, p99 | 1,500 ms | 1,044 ms |
| CPU in the window | | Relays 238 cores, devices 318, validators and issuer 0.21 |
| Largest relay process | | 80 MiB |

The p99 was 699 ms in the window's 15 s before the failures. It was above the target for about 20 s after them, and for about 7 s
after the machines returned, whose peers all reconnect at once. Of the window's 523,517 sends, 60 took over 3 s, and the slowest 21 s.

In the warm-up, 143 relays are down but still listed. The run did not settle credit. It was shorter than the deletion deadline of
300 s, so it **cannot detect late deletion**: 54 of over 5 million fragments were not yet erased at its end.

### Other runs on several machines

One run each. The first two scale `fleet-peak.toml`, and saved and delivered every message without a violation.

| Machines | Commit | Relays | Devices | Machines that fail | Rollover send to saved, p99 / p99.9 | Poll to delivered, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 24 with six cores | 51afa88 | 324 | 432,000 | 1 | 630 / 833 ms | 885 ms |
| 66 with four cores | 9e226b0 | 3,000 | 150,000 | 2 | **Missed:** 976 / 2,043 ms | 993 ms |
| 1,000 with one core | 888f5f8 | 3,000 | 500,000, with TCP only | 30 | **Missed:** 1,068 / 1,744 ms | 1,141 ms |

The last is `fleet-reduced.toml`: all 17 minutes of `fleet.toml`, with an eighth of its devices and messages. A quarter saturated
those machines. It had no violation. **5 of 674,436 messages were not saved** by the end, and every saved one was delivered and erased.

3,000 relays on 24 six-core machines **collapsed** at commit 51afa88: 15% of the messages were not saved, and 23% were `lost` at the
end of the drain. Their connection attempts alone saturated the two slowest machines.
