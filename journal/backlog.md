# Fetching a backlog, and following cheaply

## Problem

At 989ba4b each holder sent one page of 32 per round trip. `backlog.toml` delivered 1,761 of 5,747 messages before it ended, and 60
messages at 32 kbit/s never arrived. An idle follower used 4.9 MB a day.

All figures are single runs on a 32-core machine with other work. The load average is given where time was measured.

## Paging

Pages are small and constant, so that their length does not reveal the link's rate. Throughput comes from up to 32 token ranges in
parallel, in each of which the holders advance together. Ranges without an upper bound in the request were rejected by calculation:
each would waste half a page, so only backlogs of hundreds could be split.

| Build | Result | Load |
| --- | --- | --- |
| Ranges and the link's window, 60 messages at 32 kbit/s and 800 ms | All in 78 and 84 s, with 253 and 262 kB downloaded | About 30 |
| The same, `backlog.toml`, on the stream of 64 segments | 2,921 of 5,747: the stream limits it to 520 kB/s | 23 |
| The same over TCP, 5,200 messages | Poll to delivered p99 11.9 s | 30 |
| Also at most 480 acknowledgements in flight while paging, and no second poll | 11.5 s, and 29.0 MB in place of 29.9 | 84 |
| The same on the paced stream of 1,024 segments | About 310 messages a second; the client was busy a third of the time | 99 |

Ranges and the window were not measured apart. By calculation acknowledgements held 60% of the window, but limiting them gained
nothing measurable at that load.

## The limit of a fast link

With CUBIC the p99 was 10.0 s on an idle machine, against a target of 8. `/proc/net/udp` showed 803 datagrams dropped at the
recipient's socket. A visit kept its thread for about a hundred envelopes at a time, the buffer of 208 kB overflowed, and the guard took that for congestion.

| Build | Poll to delivered p99, s | Load |
| --- | --- | --- |
| Before | 13.8, 15.5, 16.2 | 150 to 190 |
| A visit yields after every 8 envelopes and commits half as many events at once; [less work per envelope](device-cpu.md) | 7.8, 8.1, 8.5, 8.6 | 120 to 140 |
| The same with a window of 3.5 MB and 64 ranges (not adopted) | 7.5 | 120 |
| A window of 1.8 MB, slow start that ends at the largest window, and batched acknowledgements | 8.6, 10.3, beside the last two runs of the first row | 150 |

The second row's build also held 2,048 envelopes in memory instead of 1,024. Yielding reduced the drops to 136 in a starved run. The parts of the last row were not measured apart, and the machine's
load hides them: without the batches, two runs at a load of 235 took 9.7 and 13.2 s. A trace of the second row had 2.7 s until the window was
open, and then 3.8 MB/s, limited by the link's window of 1.4 MB. With 3.5 MB the stream lost packets instead, and requests queued for a second.

Through the daemon, 5,000 messages of one sender on a local network took 6.2 to 7.0 s in three runs, alternated with 8.2 to 10.1 s before, at a load
of about 140. That is one thread's CPU time. A sixth of it loads and stores the conversation's record, which has up to 1,024 ranges while messages arrive in random order.

## An idle follower

`gullwing-bench bandwidth --follow-hours 3`, with lists of 10, scaled to a day. It includes no rollover.

| Build | MB a day | Dials a minute: silent outage, refusing |
| --- | --- | --- |
| Renewals every 80 to 105 s, without the authorization | 2.30 | 38.3, 14.4 |
| Also: skip up to 10 directory versions; no substitute after a guard failure; two dials once the sample has failed | 1.54 | 7.0, 6.2 |

Skipping versions saved 0.43 MB. Most of the rest is better combining of responses, by the relays' 25 ms tick, which arrived in between.

Subscribing at three relays was rejected because cover needs all n. Pushing hints was rejected because a restarted relay has lost
its subscriptions, so the renewal must come within two minutes anyway.

## A wrong measurement

`bandwidth` once reported 3.3 MB for an idle phone. Its relays start late with empty disks, and shifting their clocks had stopped
making their responses final. They now start with an intact store.

It then reported 1.13 MB with 90 relays, with about one full poll per routine poll. The benchmark advanced the calendar but not the
timers, so each relay's start looked like a new hint. It now advances both.

Skipping directory versions was withdrawn. In simulator seeds 1780 and 1947 a follower kept the directory of an outage, and missed saved messages
for more than two minutes.
