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

- Relays reported live peers as unreachable, 6,000 times a second when quiet and up to 59,000 in the window.
- Established TCP sockets grew to 1.5 million, although UDP worked.
- Replication sent up to 450,000 packets a second after the overload.
- Page faults and interrupts had about a fifth of the devices' samples, and 15% of the relays'.
- With the median machine only 43% busy, the p99 was already 656 ms. A send through one slow machine waits for seconds.

**Wrong guess:** that the window saturates the fleet from its first second, as it did on four-core machines. So fewer packets are not enough: a slow guard must also cause less work, and a slow relay one hedge.
