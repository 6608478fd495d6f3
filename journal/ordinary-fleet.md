# The fleet on ordinary machines

[The earlier runs](fleet-time.md) had a profile-guided build, polls on idle cores only, and the best 123 of 133 machines. Those here have the release build that the README installs, polls and sends at one
priority, and every machine as it came, with an equal share. The machines are virtual, and differ in speed by up to a factor of 2. Each run was made once.

## The first run

The questions, which only the full size answers:

1. Does `fleet-window.toml` recover from its window? It had collapsed twice.
2. Which role is late in the slowest 1% of the sends: the device's own machine, the guard, the middle or a holder? And does a packet wait in a tunnel or for a core?

It ran at b042e5ce on 125 eight-core machines, for 167 core-hours. Beside it, each machine timed a UDP echo to random others at real-time priority, and its own wake-ups at normal priority.
**The window did not collapse, and its p99 was 819 ms.** Five machines ran `perf` for 15 s of it, and one of those was among the two that saturated.

| How long | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Send to saved, typical | 344 ms | 250 ms | One round trip through three hops |
| The slowest 1% | 819 ms | 400 ms | The same after a handshake |
| Poll to delivered in the window, typical and slowest 1% | 0.71 and 3.2 s | 0.25 and 0.4 s | Likewise |
| Until the window's last operation ended | 101 s | 60 s | The schedule |
| The CPU time of relays and devices, spread over all cores | 25 s | about 6 s | The public-key operations alone |
| Packets a second | 3.1 million | 2.6 million | As [before](fleet-time.md#before-the-changes) |

| Seconds from the rollover until a machine's | Half of the machines | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| Polls had all started | 60 | 60 | 75 | 15 |
| Polls had all ended | 71 | 80 | 101 | 21 |
| Sends were all saved | 61 | 61 | 78 | 17 |

| Phase, ms | Lag | Link | First request | First response | Result | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Send, typical | 2 | 0 | 2 | 336 | 4 | 344 |
| Send, slowest 1% | 10 | 243 | 41 | 1,332 | 146 | 1,771 |
| Delivering poll, typical | 8 | 189 | 3 | 480 | 23 | 704 |
| Delivering poll, slowest 1% | 3,375 | 1,241 | 136 | 1,842 | 873 | 7,467 |

| Percent of a machine's cores, until 90% had finished | Mean | Maximum |
| --- | --- | --- |
| Computing: relays | 12 | 17 |
| Computing: devices | 16 | 29 |
| Sending: the kernel time of both | 8 | at most 13 |
| Sending: the tunnel, interrupts and the emulated delay | 22 | at most 29 |
| Withheld by the hypervisor | 3 | 27 |
| Idle, waiting for the disk | 1 | 2 |
| Idle, waiting for requests or responses | 38 | 72 |

The last machine had no more work than the others. It needed 1.7 times their CPU time for a poll.

**Packets wait in the tunnels, and not for a core.** On the median machine:

| Milliseconds, p50 and p90 | The tunnels' round trip | A wake-up |
| --- | --- | --- |
| Before the window | 2.8, 5.6 | 0.1, 0.2 |
| In the window, at 25,000 packets a second | 17, 32 | 0.1, 1.0 |

A send crosses three tunnels each way. A tunnel is two single-threaded programs, which each used 70% of a core on one of the saturated machines. The slowest machine's round trip grew from 58 ms to 6 s during the window.

2.1% of the window's sends took over 650 ms. Every 13th device was traced, which gave 868 of them:

| What was late | Share |
| --- | --- |
| The device's own machine was one of the two saturated ones (of all 11,093) | 34% |
| Its guard was on one of those | 26% |
| One holder, so that four acknowledgements came at about 310 ms, the hedge left at 375, and the fifth came at 670 to 740 | 30% |
| Its middle was on the slowest machine | 5% |

The rows overlap. 27% began with a handshake.

Two faults showed:

- **One machine collapsed in the first 10 s and never recovered.** It was slow from its start. Its tunnel's round trip stayed at 20 to 90 s while its TCP sockets grew to 97,000, so the attempts to
  reach it and those of its own devices kept it saturated. Its agents counted as lost, and its 24 relays were down for the run. One of the two `lost` messages was for one of its devices.
- **[One message was never delivered](bugs/fleet-message-undelivered.md)**, of three million, although its recipient's machine was healthy.

**Wrong guess:** that the devices' CPU time is the lever. Their profile is as flat as [before](device-cpu.md). What grows with the directory is small: ranking the middles again for each version is about 2% of the
devices' time, and computing placements 2%. I changed neither. Making the [profile-guided build](profile-guided-build.md) the package's would save a quarter, but not a packet, and the README's build would stay plain.

## The second run

The first run's limit was each machine's tunnel, whose delay rises sixfold between 18,000 and 25,000 packets a second. The questions:

1. On the same 1,000 cores as six-core machines, does each tunnel stay below that, or does the CPU run out as it did on four-core ones?
2. Do that day's changes to hedges, links and polls hold at 3,000 relays while machines fail?

Rehearsals with a twelfth of the fleet have mispredicted the tunnels three times, because each then has few peers. So it is `fleet-window.toml` at full size again.

It ran on 162 six-core machines, for 154 core-hours. The build had fat LTO, and was a branch with the changes to spares, polls, chains and links up to b76d3566. It lacked 7cdcb6ca, a1ce4953 and some fixes of the client's conversations.
Four further machines with 96 relays lost power, paused or were cut off, from 21 s into the window until its end.

**All 3,061,252 messages were saved and delivered, without a violation, and no machine collapsed.** TCP sockets stayed near 1,200 per machine, and at most 1,475 after the start. **The window's p99 was 1,055 ms.**

It does not answer the first question, because these hosts were far busier. That showed before any load, and the faults were new too:

| | First run | Second run |
| --- | --- | --- |
| CPU time withheld in the window: the median machine, and the 90th percentile | 2 and 7% | 9 and 27% |
| The tunnels' round trip before the load, p90 | 3.2 ms | 7.6 ms |
| The same in the window, p50, p90 and p99 | 17, 32, 100 ms | 15, 55, 200 ms |
| Send to saved in the 25 s before the window, p50 and p99 | 273 and 519 ms | 307 and 647 ms |
| The same in the window | 344 and 819 ms | 436 and 1,055 ms |
| Poll to delivered in the window | 0.71 and 3.2 s | 1.0 and 12.6 s |
| Packets a second | 3.1 million | 3.6 million |
| Connections that guards refused | 50,000 | 616,000 |
| Late chains | 321,000 | 1.9 million |
| Seconds until half, 90% and all of the machines had ended their polls | 71, 80, 101 | 83, 87, 90 |
| The same for their sends | 61, 61, 78 | 61, 61, 64 |
| Percent of the cores: computing | 28 | 28 |
| Sending | 30 | 32 |
| Withheld | 3 | 13 |
| Waiting for the disk, and for requests or responses | 1, 38 | 1, 27 |

| Phase, ms | Lag | Link | First request | First response | Result | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Send, typical | 3 | 10 | 5 | 355 | 63 | 436 |
| Send, slowest 1% | 38 | 223 | 68 | 1,132 | 166 | 1,626 |
| Delivering poll, typical | 36 | 209 | 10 | 599 | 218 | 1,072 |
| Delivering poll, slowest 1% | 2,185 | 9,979 | 83 | 3,276 | 1,067 | 16,590 |

No machine stood out: the last ones had as much work as the others, and lost 13% of their CPU time against 9%. The polls' tail is the backoff of 10 to 18 s after two refusals.
A machine still sent 21,000 packets a second, so six cores showed no gain, and the last run has eight again.

## The third run

The question of the main job, which only the full size answers: does `fleet.toml` hold on the final code, with machines failing in the window, and does it settle?

It ran at 877eb222 on 122 eight-core machines and five others, for 386 core-hours. **It held: the window's p99 was 642 ms, without a violation or a missed claim.** [Scaling](../docs/scaling.md) has the results.
0.92% of the window's sends took over 650 ms, so 400 more would have missed the target. The machines were the first that came, and the run was not repeated.

| How long | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Send to saved, typical and slowest 1% | 319 and 642 ms | 250 and 400 ms | As above |
| Poll to delivered, likewise | 0.63 and 2.1 s | 0.25 and 0.4 s | |
| Until the window's last operation ended | 89 s | 60 s | |
| The CPU time of relays and devices, spread over all cores | 20 s | about 6 s | |
| Packets a second | 2.9 million | 2.6 million | |

| Seconds from the rollover until a machine's | Half of the machines | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| Polls had all started | 60 | 60 | 61 | 1 |
| Polls had all ended | 82 | 86 | 89 | 3 |
| Sends were all saved | 61 | 61 | 62 | 1 |

| Phase, ms | Lag | Link | First request | First response | Result | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Send, typical | 2 | 0 | 2 | 305 | 11 | 320 |
| Send, slowest 1% | 5 | 142 | 29 | 526 | 85 | 786 |
| Delivering poll, typical | 7 | 162 | 2 | 425 | 29 | 624 |
| Delivering poll, slowest 1% | 288 | 95 | 21 | 1,617 | 793 | 2,814 |

| Percent of a machine's cores, until 90% had finished | Mean | Maximum |
| --- | --- | --- |
| Computing: relays | 10 | 24 |
| Computing: devices | 12 | 18 |
| Sending: the kernel time of both | 6 | at most 14 |
| Sending: the tunnel, interrupts and the emulated delay | 22 | at most 38 |
| Withheld by the hypervisor | 5 | 41 |
| Idle, waiting for the disk | 1 | 2 |
| Idle, waiting for requests or responses | 45 | 78 |

The last machines had the same load and speed as the first. Every machine had a few polls that ran for over 20 s, probably on paths through the failed relays.
Of the 4,805 sends over 650 ms, 28% came from the devices of four machines. Of the 444 traced ones, 52% began with a handshake, 32% waited for one holder, and a fifth had a guard on a failing machine.

**The gain cannot be divided between the code and the machines.** The tunnels' round trip in the window was 7 ms where the first run had 17, and no machine saturated for long. The workload is also the lighter one.
By themselves, [spares](send-tail.md) took 10% off a simulated p99 and 2% off a real one, and fat LTO 5 to 10% off the CPU time. On one machine [the whole day's changes](../docs/performance.md) gained no CPU time beyond the noise.

## The fourth run

The third run met its targets, so the next question is where the fleet breaks: does `fleet-window.toml` with half as many devices and messages again still deliver everything, and what gives way first?
Only the full size has the tunnels and sparse links that decide it. It uses the same machines and build.

It took 117 core-hours. [Scaling](../docs/scaling.md#the-limit) has the results. **The CPU gives way first, and then the tunnels of the slowest machines.**

| In the window | Half of the machines | 90% | The last |
| --- | --- | --- | --- |
| Seconds until a machine's polls had all started | 61 | 66 | 94 |
| Until they had all ended | 90 | 94 | Not by 120 |
| Until its sends were all saved | 61 | 63 | 115, and 38 never |

| Phase, ms | Lag | Link | First request | First response | Result | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Send, typical | 3 | 4 | 5 | 396 | 58 | 465 |
| Send, slowest 1% | 52 | 769 | 281 | 4,136 | 621 | 5,858 |
| Delivering poll, typical | 147 | 283 | 18 | 757 | 305 | 1,510 |
| Delivering poll, slowest 1% | 18,530 | 7,852 | 347 | 4,779 | 1,755 | 33,263 |

Until 90% had finished, the cores were 37% computing, 35% sending, 5% withheld, 1% waiting for the disk and 22% idle. Packets were 5.2 million a second, or 1.77 times the third run's for 1.5 times the load,
and guards refused 3.6 million connections. The last two machines had no more work, but lost 31 and 37% of their CPU time.

- **A saturated machine can still stay saturated.** Its tunnel's round trip was 20 s a minute after the window, with up to 20,000 TCP sockets. That is a fifth of the first run's, but no recovery. The other machine recovered after 30 s.
- **Seven devices on other machines got nothing from the drain's polls.** [That](bugs/fleet-message-undelivered.md) may be the first run's undelivered message again.

## What stands in the way

1. The margin is 8 ms. Whether the target holds depends on how much CPU time the hosts withhold, which ranged from 3 to 13% in these runs.
2. A late guard or middle still costs a second round trip, and [a third of the sends](send-handshakes.md) first need a handshake. A [spare middle](send-tail.md) gained another 10% in simulation, but exceeds a phone's byte budget.
3. [Packets and relay CPU](relay-window.md) miss their targets, and [late polls](late-polls.md) still cost 1.7 times a timely one.

Not tried: loads between 1 and 1.5 times the fleet's, a second run of `fleet.toml`, and `fleet-window.toml` on the final code.
