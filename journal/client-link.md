# Loss, resumption and bulk on the client's link

## Problem

A send has about seven packets on the device's link, so at 1% loss 7% of sends waited for a retransmission. Every new connection
cost a round trip and a key agreement. The stream's first flight was 39 kB without pacing, idleness raised a reduced window, and
its 64 segments limited a backlog to 520 kB/s. [The manual](../docs/client-links.md) describes the result.

## Results

Single runs of 217f2ef on a 32-vCPU machine that other jobs held at a load average of 80 to 200. The workload is a reduced
`rollover-lossy.toml`: 36 relays, 5,000 devices, 80 messages a second for 70 s, and no crash. More of its sends find an open connection
than in the full one. The relays mask their own loss in all rows but the first. None had a violation.

| Network | Variant | Rollover send to saved, p50 / p99 / p99.9 | Resumed sends, p50 | Bytes per device | Lag, ms |
| --- | --- | --- | --- | --- | --- |
| 1% loss, 20 ms jitter | 989ba4b, all sends, [on idle machines](network-emulation.md) | 500 / 1,313 / 2,097 | | 23,062 | 2 |
| | Without copies and parity on the device's link | 484 / 783 / 858 | | 20,324 | 41 |
| | With them | 361 / 543 / 719 | 330 | 21,981 | 7 |
| The same in bursts | With them | 472 / 703 / 963 | 330 | 22,115 | 10 |
| Ideal | With them | 312 / 516 / 636 | 272 | 21,178 | 182 |

Redundancy by itself takes about 240 ms off the p99, of which up to 35 may be the difference in lag, and costs 8% more bytes. The p50 lies between that of
open and of new connections, and says little. The tail of the last row is the generator's lag. Only 84 of 5,512 sends resumed, so resumption cannot
move the p99 here.

An empty poll in a shortened `capacity` took 720 µs on a new connection and 510 µs resumed, and 565 µs at 989ba4b half a minute later, at a load
average of 80. That misses the targets of 385 and 190 µs. Whether a new connection has become more expensive was not established.

The one run of `field.toml` had a lag of 990 ms, so its latencies are void. It left two messages of the previous epoch undelivered at one TCP-only device.
By calculation, a p99 send there has a new connection and up to 0.9 s of long routes and slow disks. With one retransmission at 32 kbit/s, the floors
are about 4.7 s for 2G, 3.2 s for the proxy, 1.5 s for 3G and 1.2 s for 4G.

## Redundancy

A copy or parity packet follows its flight after 20 ms. An immediate one would share an outage, whereas 13% of outages with a mean of 10 ms last that
long. It also serves as the probe that reveals a lost flight. Other delays were not measured. The segments of a flight have equal lengths, which
makes the parity shortest. A guard needs no flag: it repeats short responses if the client's segments have parity.

## Resumption

| Question | Choice | Alternative |
| --- | --- | --- |
| Scope of a ticket | One guard and one epoch | Only circuits that the earlier connection carried. A guard may recognize a client within an epoch anyway |
| Proof of the source address | The client repeats a nonce | An address in the ticket saves a long page a round trip, but a seized guard would list its clients' addresses |
| End of a poll's session | Both ends forget a session that never repeated the nonce | A flag in the request. The client does not know then whether it will be suspended |
| Rejected ticket | The link closes, and routing retries without blame | A fallback inside the transport would be a second retry mechanism |

**"No token wasted offline" holds only in part.** A resumed send's fragments leave before any response, and a token whose fragments may
have left must never pay for another address. So a phone whose network drops packets silently seals one envelope, and loses that token if it stays
offline until the epoch closes. A connection that was already open always had this risk.

## Datagrams or TCP for bulk

`experiments/tcp-for-bulk.patch` dials TCP once a session has carried one small flight, and moves the traffic there. One run each of `backlog.toml` at 217f2ef:

| Transport | Poll to delivered, p50 / p99 | Bytes per device | Undelivered | Lag, ms |
| --- | --- | --- | --- | --- |
| The stream, with Reno's increase | 10.7 / 18.8 s | 34,509 | 0 | 17 |
| TCP for bulk | 6.8 / 11.2 s | 36,748 | 1, not traced | 22 |

TCP was faster in that run, because the stream lost packets in the device's socket buffer and then grew slowly. It now grows with CUBIC, and
[the client reads its socket in time](backlog.md#the-limit-of-a-fast-link). The comparison was then repeated with `--device-udp off`, which gives TCP the whole
transfer without a change of transport. Each pair ran at the same time, three times, at a load average of 120 to 140, without a violation.

| Workload | Poll to delivered p99 with the stream, s | With TCP | Bytes per device: stream, TCP |
| --- | --- | --- | --- |
| `backlog.toml` | 8.5, 8.1, 8.6 | 8.2, 8.4, 9.1 | 38.3 kB, 33.5 kB |
| The same with 263 messages, 250 devices and 1% loss | 2.9, 2.9, 5.3 | 4.2, 8.3, 7.4 | 16.2 kB, 16.1 kB |

**The stream is kept.** It is as fast without loss, and faster with it. The emulated TCP has Reno's increase, so a kernel's CUBIC may do better than
that row. Its byte counts omit acknowledgements and retransmissions, whereas the stream's include those and the senders' parity. The
stream's loss detection is needed for a single send either way, so TCP would remove only about 100 lines of congestion control, and add a change of
transport in the middle of a link.
