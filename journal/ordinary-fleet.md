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
