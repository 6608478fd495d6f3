# Server CPU per poll and per cell

## Problem

An empty poll on a new connection cost 925 µs on all servers together, against a target of 385 µs, and polls are most of
the load. **The target is still missed.** Side by side with the previous build, a poll fell from 1,088 to 710 µs, and the
relay CPU of a small rollover from 55 to 35 s.

## Where the time goes

A poll is 8 cells between relays, and the guard's accept, handshake, request, answer and close. Before the changes, 43%
of the relays' samples were in the kernel, 12 points of them where it wakes the next process. SHA-384 had 4.6%, the
allocator 6.5%, and the handshake's curve operations 6%. The rest was flat.

`strace` now shows 11 system calls for the client's connection, one to send and one to receive each datagram, and per
wake-up an `epoll_wait` and an empty read. At most 11 packets wake a relay, and 6.4 do in the benchmark (8.5 before).
That leaves about 100 µs per wake-up, spread over all the code that it runs. Cold caches and TLBs are the likely cause;
the virtual machine has no hardware counters to confirm it. Fewer wake-ups need batches, and eight waiting clients on
12 relays form none.

## Method

A 32-vCPU AMD EPYC virtual machine with a load average near 100 from other jobs. Absolute figures moved by 50% between
runs, so the variants of a row ran **at the same time** on 3 to 6 cores each. Differences under 10% per poll are noise.

- *Poll*: the second empty poll of `gullwing-bench capacity`, 8 at a time. rnostr's figure has the same closed loop
  of 8, so the method is unchanged.
- *Rollover*: `relay_cpu_s` of 25 or 30 s with 24 relays, 20,000 devices, 58 messages/s and a rollover at 8 s. Each
  figure is one run. The generator lagged by 50 to 550 ms at p99, so only median latencies are quoted.

| Change | Poll, µs: without, with | Rollover, s: without, with | Kept |
| --- | --- | --- | --- |
| Everything below that was kept, and the other changes since 987f74e | 1,088 (990-1,176), 710 (622-744) | 55.0, 34.8 | |
| Link I/O in the event loop instead of a task and two channels per link, with UDP | 1,353 and 1,396; 1,341 and 1,202 | | yes |
| The same without UDP, and the other changes | | 55.0, 46.1 | |
| UDP sessions instead of TCP | 922 (728-1,178), 860 (782-1,130) | 50.8, 49.8 | yes, for large networks |
| mimalloc | 886 (776-1,016), 860 (782-1,130) | | yes; 6.5% of the samples became 5.6% |
| SHA-256 cipher suites | 998 (828-1,080), 884 (824-1,020) | | yes; 4.6% of the samples became 1% |
| `TCP_DEFER_ACCEPT` | 756 (710-766), 710 (622-744) | | yes; 3% fewer wake-ups |
| The client's `Finished` in the packet of its first request | 712 (688-728), 710 (622-744) | | yes; one packet less, but no wake-up |
| The thread pauses 8 ms on relays without sends, 2 ms with | | 48.9, 44.6 | yes |
| Storage relays read polls from a second socket every 8 ms | | 44.6, 42.9 | yes |
| Both with 16 ms instead of 8 | | 41.7, 35.7 | 12 ms |
| Fat LTO with one codegen unit | 884 (720-1,025), 840 (747-855) | | no |
| `SCHED_BATCH` for all processes (one run) | 950, 825 | | no |

The previous build overloaded its four cores in the rollover (lag 1.4 s, 29 violations), so its 55 s may include retries.
The emulated delay between relays is about a tenth of `relay_cpu_s`: 47.6 s with it and 42.7 s without, both unpaced. Pauses
also batch the emulator's timers, so up to that much of their gain does not exist on a real network.

Pauses cost a poll's median 25, 50 and 80 ms at 8, 12 and 16 ms, and a send's median nothing measurable (578 ms without,
572 with). A poll waits up to five times, and 12 ms keeps the sum within the 60 ms margin of the client's hedge timer.

Fat LTO's gain is within the noise, and it adds a serial link of about five minutes to a first `cargo run --release`.
`SCHED_BATCH` can help only where several relays share a core.

## Datagram sessions

[The first comparison](relay-links.md) kept a TCP connection under every datagram link. At 3,000 relays the cost is in the
600 to 2,500 rarely used peers, so the session now has no TCP: the three TLS flights travel in one datagram each, and only
the exported keys are kept. On 24 relays over loopback it ties with TCP again. It is the default for what this benchmark
cannot show: one round trip instead of two for a new peer, no acknowledgement packets, and no descriptor or buffers.

| Option | Why not |
| --- | --- |
| Keys from the relays' static keys, with no handshake | Onion keys are static, so links are the only forward secrecy of mailbox addresses |
| Noise | A second handshake library, for the same round trip. [Adopted later](#noise-handshakes) |
| Acknowledging and retransmitting datagrams | The acknowledgement of an answer is a third packet, and wakes a process |
| A fixed rate limit instead of a window | It does not react to loss |
| TLS resumption for clients | It saves one signature, and the client's `Finished` still wakes the guard |
| Asking fewer than three relays in a routine poll | One lying or recently absent holder would delay a message by a poll interval |

Known cost: when 3,000 relays started at once on one machine, late handshakes fell back to TCP, so starved relays did two
handshakes per peer and held 776,000 sockets until the idle timeout.
[Client datagrams](client-datagrams.md) has the partial fix, and a later profile of the poll.

## Wrong guesses

- That TCP and task hops were a quarter of a poll. Removing both gave about 7%.
- That a relay can tell from its input rate whether pauses help. Eight waiting clients settled at a low rate that still
  looked busy, and a poll cost 1,725 µs instead of 792. The interval is now a quarter of the measured round trip between
  relays. Pauses on loopback still cost 8% (932 against 860 µs), so an interval under 4 ms is not used.
- That only the requester must notice blocked UDP. The responder kept answering into its session; a probe on a link now
  suspends both ends.

Two early runs with UDP and a drain of only 4 s, at least one of them with an overloaded generator, left 58 and 73 of 1,681
messages undelivered at the end, and the TCP run beside them none. The cause was not established. A later run with the
same drain, and every run with 8 s, left none.

## Noise handshakes

Sessions now start with Noise NK for a client and IK between relays, in place of TLS flights. **An empty poll is about 7%
cheaper, and still misses 385 µs. The scaling limit was not shown to be met.** The clearer gain is a phone's bytes.

An empty poll on cached circuits, before → after:

| Process | Packets received | Public-key operations | Wake-ups in `capacity` |
| --- | --- | --- | --- |
| Guard | 4: hello, request, response, close | 1 key generation; 1 agreement and 1 signature → 2 agreements | with the middle, 3.4 to 4.4 → 2.9 to 4.0 |
| Middle | 4: request, 3 replies | none | |
| 3 storage relays | 3 | none | 2.0 to 2.4 → 2.2 to 2.3 |

`capacity --poll-count 5000` ran alternately on 8 cores of a machine with a load average near 100. The same binary gave 558 to 1,128 µs
within ten minutes, so the storage relays, whose work did not change, are the control.

| Measure | TLS (51afa88) | Noise |
| --- | --- | --- |
| Empty poll, µs | 1,054, 958, 1,160, 934 | 736, 844, 1,128, 1,128 |
| Guards and middles ÷ storage relays, in those runs | 2.35, 2.30, 2.17, 2.18 | 1.94, 1.94, 2.03, 2.02 |
| Relays' samples in curve operations | 8.0% | 10.1% |
| In the handshake library and hashes | 7.7% | 2.1% |
| In the kernel; of that, waking and switching | 47%; 28 points | 50%; 31 points |
| `bandwidth`, MB idle / active, seed 1 | 0.787 / 1.909 | 0.734 / 1.769 |
| The same, seed 3 | 0.893 / 1.975 | 0.841 / 1.829 |
| Rollover of 24 relays and 10,000 devices, one run: send to saved p50 / p99 / p99.9 of 1,148 sends, ms | 416 / 436 / 473 | 415 / 438 / 524 |
| Its relay CPU, s; bytes per device | 39.9; 8,077 | 38.8; 7,338 |
| First 45 s of `relays-1000.toml`, two runs: poll, ms | 2.41, 2.80 | 2.31, 2.62 |
| First message, ms | 15.9, 16.2 | 16.1, 13.8 |
| Of the second, in AWS-LC's curves, hashes and the handshake library | 3.8 | 2.9 |

A connection is 548 bytes shorter. Between relays, the first data packet replaces the third flight. A session that starts with
a put thus takes three datagrams and not four, survives the loss of its first packet, and needs no ordering between a relay's two
sockets. But the two wake-ups remain, and IK's eight agreements cost as much as TLS's two agreements, two signatures and two
verifications: 2.3 against 2.2 ms of curve operations per first message, onion layers included. The gain is about 1 ms at most, and
the limit needs 3.5. The code did not shrink either, because `snow` needs an adapter for AWS-LC.

| Option | Outcome |
| --- | --- |
| No close packet | Measured by discarding it in the devices' `send`. Guards and middles ÷ storage: 2.10, 2.16, 2.02, against 2.03, 2.09, 2.13 with it. No gain; the sessions that stay in memory probably cost what the packet did |
| XK between relays | By the profile, two agreements fewer would save 0.4 ms per first message. It needs the third flight again |
| A separate static key for Noise | Cleaner than sharing the onion key, but 96 kB more in a directory of 3,000 relays |
| The request in NK's first flight | Would save a wake-up and a round trip of the device, 150 ms. A seized guard's key would then open recorded first cells, and the client would choose its path without the status |
| The same under a single-use ticket | Has forward secrecy, but the ticket links two connections at the guard |
| A middle that sleeps until all replies are due | A busy one pauses already. On an idle one, the replies' spread is that of the network |

`snow` does not erase its chaining key, so an initiator overwrites its state on drop. Ephemeral keys come from the operating
system, because the state of `rand::rng` reveals its earlier output.

## Silent relays in a status

A status listed silent relays as 4-byte indexes. More than 106 did not fit the guard's answer, and cost every new connection a
round trip just when many relays had failed. The set is now Rice-coded gaps in at most 424 bytes (51afa88), which hold any subset
of 3,000 consecutive indexes, or 450 of 25,000. A bitmap would do the former, but grows as the registry's indexes become sparse.
A longer set is truncated, so every status fits the answer. Tests check these lengths; the latency gain was not measured.

## Not tried

`recvmmsg` and `sendmmsg` (all receive calls are 2% to 4% of the samples); huge pages; profile-guided optimization.
