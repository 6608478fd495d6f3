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

## A listing that does not restart

At 66b103de, a mailbox that got 150 messages a second had some wait 24 s, and busy devices on slow links as long.

**Method.** `experiments/workload_replay.rs` runs a workload with the production relay and client on simulated time, with a temporary log of every request. It has
no CPU time and no validator, so dead relays stay listed. The workloads were those of `workloads/recovery`, with little traffic besides that of the devices in question. Each figure is one
replay's p99 from poll to delivered. Routing changed between the first and the last build too.

| Workload | Floor, calculated | 66b103de | Now | Target |
| --- | --- | --- | --- | --- |
| 60 waiting messages | 0.8 s: a handshake and two pages | 1.9 s | 1.9 s | 3 s |
| 400 | 1.5 s, mostly slow start | 2.4 s | 2.9 s | 5 s |
| 4,908 | 2.6 s | 5.5 s | 4.5 s | 3.5 s |
| The tip line, p99.9 | 1.7 s for 750 messages | 25.8 s | 3.0 s | 5 s |
| Restored on slow links, three seeds | 12 s for 50 envelopes at 96 kbit/s, and 23 s for the largest poll | 26, 44, 28 s | 23, 27, 30 s | Twice the bytes' time |

| Cause | Change | Gain |
| --- | --- | --- |
| The number of ranges was fixed after the first page. A mailbox that was filling was read at one page per round trip | Each holder divides its ranges by the density of its last page | With the next row, the tip line fell from 25.4 to 5.5 s, and from 14.2 to 8.3 MB |
| An envelope that arrived between two holders' pages looked incomplete, and its holders listed everything again with manifests | The others are asked for that one fragment | `backlog.toml`, which has such arrivals, fell from 7.7 to 5.6 s and from 30 to 19 MB |
| A second poll downloaded the same backlog, and the mean density lagged behind a growing mailbox | A lock per address; only the last page counts | The tip line fell to 2.6 s |
| All n fragments were downloaded | [Proofs](possession-proofs.md) | A third of the bytes |
| 32 ranges carry 1,550 envelopes a second | 64 | 5.04 to 4.45 s |
| One lost envelope, or one that was incomplete after half of the poll's time, also restarted the listings | One manifest is fetched | The second case took the slow links from 46, 42, 26 s to 23, 27, 30 s |
| One corrupt fragment restarted every holder | Other subsets are decoded, and only the liar restarts | Tested, not measured |

On real processes, without link-time optimization and on 8 cores of a busy machine, `backlog.toml` had a p99 of 7.8 and 9.4 s, and 66b103de had 10.8 s between those runs. The daemon's backlog
took 11.5 and 22.1 s, against 23.4 s, which shows only the machine's load. In single runs before the last change of the manifests, the tip line at a quarter of its size had a maximum of 3.0 s,
60 and 400 waiting messages at an eighth had a p99 of 2.1 and 3.0 s, and `restored-slow-link.toml` had 27.6 s. None had a violation.

**A wrong guess.** The slow links were expected to follow the bytes. Their median went only from about 7.3 to 6.4 s, for a fifth fewer bytes. Most of their polls have 35 envelopes, of which
the first pages bring 8 from every holder, and the tail was restarts.

**Open.**

- 5,000 messages miss the target. With a window of 40 kB to 3 MB, in place of 16 kB to 1.8 MB, the replay took 3.8 s. A real device also needs about 1 ms of CPU time per message on a
  loaded machine.
- An interrupted poll downloads again the envelopes whose acknowledgements wait for a deferred relay or for a last part. Listing such an address as proofs would avoid that, and could replace the stored cursor.
- A lost request on a link with a round trip of 750 ms stalls it for up to 4.5 s.
- The 400 messages became slower, which was not traced.

## Printing a backlog

`receive` synchronized a directory, a marker and the store for each message, and did not look for a signal. With 30 ms per synchronization, 300 messages took 34 s and 926 of them, and it
exited 31 s after Ctrl-C. The directory and the store are now synchronized once per 64 messages. The same run printed 35 messages with 64 synchronizations in all, and exited after 2 s.

One per message remains, and is the floor: without it, a power loss could omit or repeat a whole batch instead of omitting one message. An unsynchronized counter would survive a kill but
not that. The poll runs on another thread, so printing no longer stalls it. A reader that never reads still blocks the command.

## Threads and a larger window did not reach 3.5 s

In a profile of `backlog.toml` the recipient's thread was busy for 4 s without a pause. Opening and verifying the envelopes took 1.5 s of that, the commits 0.8 s, and signing 0.6 s. **So the guess was CPU time, and it was wrong.**

| Build | Poll to delivered p99, s | Method |
| --- | --- | --- |
| 6d468a6b | 5.62, 5.36, 6.02 | An idle 32-core machine, without link-time optimization |
| Envelopes are opened on four threads, and acknowledgements share their manifest's memory (`experiments/parallel-opening.patch`) | 5.66, 5.66, 5.96 | Alternated with those |
| The same | 6.37, 6.20 | The backlog built in 13 s, on 8 cores of a busy machine |
| Also 128 ranges and a window of 3.5 MB (`experiments/more-ranges.patch`) | 5.98 | The same, once |
| Also a window of at least 100 kB | 6.21 | The same, once |

Neither was adopted. With 128 ranges, two holders that invent a page and stall also delay a backlog by 1.2 s, which a test forbids.

**What stands in the way is the session.** In the traces a fifth of the pages have arrived after 3 s, whatever the window, and the rest follow at about 3.6 MB/s, with stalls of 200 to 300 ms.
One run dropped 40 datagrams at full socket buffers, which CUBIC would take for congestion; whose buffers was not traced. Even without a loss, a first page, a slow start from 12 segments and
1,024 segments per round trip need about 3.6 s for the 10.5 MB (calculated). The target therefore needs a faster start of the session, before any work on the client.
