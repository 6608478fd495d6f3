# Datagrams between a client and its guard

## Problem

The rollover p99 was 572 ms, against a floor of 550 ms for TCP and TLS. Only removing a round trip of the device could
lower it. A session with the three TLS flights in one datagram each has a floor of 400 ms. **It reached that, and did not
make a poll measurably cheaper.** [The manual](../docs/client-links.md) describes the result.

## Options

| Option | Numbers | Outcome |
| --- | --- | --- |
| quinn | Two client datagrams and one of the server are padded to 1,200 bytes: 3,600 against 860. At 96 polls and 62 sends to two guards, that adds 0.26 MB to an idle day of 0.86 and 0.6 MB to an active one of 1.84, and misses both targets. An earlier microbenchmark with 3,000 links had 40 against 12 µs per cell, and 34 KiB per connection | Not built; the bytes are arithmetic |
| TCP Fast Open, or 0-RTT with a ticket | The cookie or ticket links two connections | Not built |
| The relays' session as it is | 2,800 bytes of padding, 1,400-byte datagrams, and a loss is repaired by a hedge that blames the middle | Not built |
| The same handshake and packet protection, with a reliable stream | About 1,200 lines, and both ends see an ordinary link | **Chosen** |

A byte stream, and not one cell per packet, because a cell does not fit the MTU of some mobile networks. Subscriptions
stay on TCP: a keep-alive every 20 s would cost 0.3 MB a day and keep the radio on.

## Results

A 32-vCPU AMD EPYC virtual machine with a load average of 60 to 100 from other jobs. The variants of a row ran at the
same time on 12 cores, once each, with one binary (d035d83) and `--device-udp`. The workload has 24 relays, 10,000 new devices,
58 messages/s and 35 s, with a rollover at 10 s. No run had a violation.

| Device loss | Transport | Send to saved, p50 / p99 / p99.9 | Poll to delivered, p50 / p99 | Relay CPU, s |
| --- | --- | --- | --- | --- |
| 0 | UDP | 416 / 434 / 476 | 467 / 619 | 43.5 |
| 0 | TCP | 567 / 585 / 624 | 629 / 712 | 44.1 |
| 0 | UDP blocked | 573 / 886 / 980 | 653 / 977 | 44.6 |
| 2% | UDP | 416 / 755 / 952 | 480 / 922 | 44.3 |
| 2% | TCP | 567 / 809 / 969 | 639 / 1,096 | 45.3 |
| 10% | UDP | 458 / 1,237 / 1,587 | 657 / 1,455 | 51.2 |
| 10% | TCP | 570 / 1,258 / 1,655 | 800 / 1,619 | 52.4 |

The tail of the blocked row is each new device's first connection, which takes 300 ms longer. The emulated TCP loses
whole writes and has no congestion window, which favours it. In an earlier attempt with four runs at once (generator lag
250 ms), UDP had the worse p99: 1,469 against 1,440 ms at 2%, and 2,150 against 1,783 ms at 10%.

| Measure | TCP | UDP |
| --- | --- | --- |
| `rollover.toml` p99 on an idle machine, three alternated runs (8726cf4, 99d7f40) | 574, 573, 572 ms | 420, 423, 422 ms |
| Peak resident memory of a relay in those runs | 86 MiB | 45 MiB |
| Packets to and from devices in the small workload, MTU 1,500 | 258,000 | 191,000 |
| All packets in it | 509,000 | 442,000 |
| Payload bytes per device in it | 8,352 | 9,266 |
| `bandwidth`, MB idle / active, seed 3 (295334f) | 0.83 / 1.90 | 0.89 / 1.97 |
| The same, seeds 1 and 2 | | 0.79 / 1.91, 0.73 / 1.84 |
| Empty poll, three simultaneous pairs, µs | 778, 835, 845 | 890, 682, 785 |
| Messages per core-second in those | 560, 579, 453 | 607, 544, 478 |

The byte counts are of payload, so they include a session's headers and acknowledgements, and not TCP's.

## What failed

- **A window of 10 segments**, TCP's. Polls with cover and messages of several envelopes waited a round trip, and 1,166 requests
  were hedged instead of 66. `rollover.toml` then had a p99.9 of 570 ms, 340 to 364 s of relay CPU instead of 325 to 338, and 14 to 23
  undeleted fragments. With 32, the small workload's p99.9 fell from 582 to 476 ms and its undeleted fragments from 13 to 0.
  The price is an unpaced burst: a 50 kbit/s link with a buffer of ten packets is 87% utilized, and 26% more bytes are sent than delivered.
- **A hello of 360 bytes and a header of 20.** Seed 3's active day was 2.03 MB. With 288 and 9 it is 51 kB less, and the status
  in the handshake lists at most 106 silent relays instead of 160. A longer one costs the saved round trip.
- **Karn's rule alone.** At 20% loss almost no segment gave a round-trip sample, the timeout stayed at its longest, and a
  session failed. An acknowledgement now names the transmission.
- **Acknowledging every response.** Unlike TCP's, each acknowledgement wakes the guard. A single response now goes
  unacknowledged, which saves one of six packets. Its loss costs 400 ms instead of 250, and a longer acknowledgement delay raised that of
  a request from 375 to 400 ms. The test's bound went from 375 ms to TCP's first timeout, 450 ms. The CPU gain was not measured by itself.
- **Falling back only when the hello is unanswered.** A network that passes the handshake and then drops or resets the flow
  made every guard look dead. And the second guard's session overtook the first guard's TCP connection in every send.
- The first version discarded the status in the handshake and asked for it again, so sends still took 550 ms.
- A property test cut the status off the guard's flight, and the client took the first response for it.

## The final comparison

`rollover.toml` on an idle machine, alternately, without a violation:

| Commit | Rollover p99, ms | p99.9, ms | Poll to delivered p99, ms | Relay CPU, s | Bytes per device |
| --- | --- | --- | --- | --- | --- |
| 8726cf4, TCP only | 573, 573, 573 | 578, 575, 577 | 1,355, 1,508, 1,494 | 348, 325, 329 | 12,529, 12,533, 12,485 |
| ce4eec5 | 421, 420, 421 | 425, 423, 425 | 922, 924, 925 | 340, 330, 334 | 13,645, 13,617, 13,662 |

The load generator stalled in two of twelve such runs with client datagrams, and in none of nine without. Those two lagged by
0.6 and 2.1 s and took 14 and 19 s longer, and their p99 over all sends was 2.5 and 3.8 s. Both were the last of a series, so this
series put the old code last. Neither version stalled, and the cause is not established.

## The empty poll

The guess was that `accept`, `close` and TCP's packets were a large part of a poll. But the guard is still woken four
times (hello, request, the middle's answer, close), and the relays together 6.1 to 6.4 times, against 5.7 to 7.0 before. The kernel
has 46% of the samples, 25 points of them in waking and switching. The handshake's curve operations have 8%, the rest of the
cryptography library with its allocations 10%, and rustls 2.5%. So 385 µs needs fewer wake-ups, and not a cheaper transport.

| Change | Gain | Kept |
| --- | --- | --- |
| Reading the urgent socket before each deferrable datagram only during a handshake | Two reads instead of four for a lone datagram; all reads are 4% of the samples | yes |
| Transparent huge pages, or `SCHED_BATCH` (one run each) | 908 and 775 µs, against 630 to 892 | no |
| No close packet | At most one of 12 packets that wake a relay; sessions would fill the connection table | not built |

## Relays that lack CPU time

A late datagram handshake made a relay open a TCP link too. 240 relays were started on one core, and their file
descriptors counted at the end of a 20 s workload. The variants ran at the same time. One core cannot deliver that workload's
messages, so only the descriptors and the sends are compared.

| Timeouts | Descriptors, two trials | Send to saved p50, ms |
| --- | --- | --- |
| Fixed | 30,800; 31,700 | 2,111; 3,240 |
| The handshake's follows the longest recent handshake | 29,000 | 478 |
| So does the failure detector's | 25,400 | 504 |
| Both follow the median, which one peer cannot raise (**chosen**) | 25,200 | 489 |

The fixed variant is an older build, so its sends differ in more than this. On five cores the chosen one held 16,000 descriptors. The
remaining links were opened while the relays started, and their cause was not established.
