# Benchmark runs

The runs behind [Performance](../docs/performance.md), and the figures that they replaced.

## Method

Each comparison had a new 32-core AMD EPYC virtual machine that ran nothing else. Where checked, it had Linux 6.18 and a `net.core.rmem_max` of 4 MB, so
only the run that is marked says anything about the usual cap of 208 kB. Both versions were built with `cargo build --release -p gullwing -p gullwing-bench`, and ran alternately
without a warm-up run. "0.1.0" is 989ba4b plus the load generator's [network emulation](network-emulation.md). Latencies are p50 / p99 / p99.9 in ms,
and lag is `schedule_lag_p99_ms`.

## 54fa1bf against 0.1.0

Both machines had CPU family 25, model 1, which lacks AVX-512. Every message was saved and delivered, without a violation.
On the first, each of three rounds ran `rollover.toml`, `capacity --seed 7` and, for 54fa1bf, `daemon`, one at a time. The second ran 54fa1bf in four
concurrent sequences, which used 11.4 of the 32 cores for 747 s:

| Cores | Sequence |
| --- | --- |
| 0 to 23 | lossy 1, bursty 1, lossy 2, bursty 2, bursty 3 |
| 0 to 23 | backlog three times, field, relay-outage three times |
| 0 to 23 | drop-forwarding |
| 24 to 31 | overload-recovery, burst three times |

Lossy 3 and the run with small buffers followed, beside only the burst at a third of its load. The build with small buffers had `BUFFER_LENGTH` set to 212,992.

| Workload | Run | Rollover send to saved | Poll to delivered | CPU s: relays, devices, services | Bytes per device | Busiest relay over the mean | Resumed sends: count, p50 | Lag |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rollover, 0.1.0 | 1 | 438 / 2,161 / 2,857 | 498 / 60,457 / 66,945 | 412, 443, 12 | 11,180 | | | 223 |
| | 2 | 264 / 419 / 442 | 460 / 909 / 1,140 | 290, 340, 10 | 9,728 | | | 2 |
| | 3 | 263 / 418 / 440 | 459 / 915 / 1,143 | 271, 319, 10 | 9,800 | | | 2 |
| rollover | 1 | 263 / 418 / 433 | 503 / 958 / 1,113 | 222, 302, 11 | 9,700 | 1.73 | 261, 260 | 2 |
| | 2 | 263 / 418 / 429 | 502 / 960 / 1,432 | 217, 295, 11 | 9,699 | 1.64 | 261, 259 | 2 |
| | 3 | 263 / 418 / 427 | 502 / 962 / 1,236 | 218, 297, 11 | 9,731 | 1.55 | 261, 259 | 2 |
| rollover-lossy | 1 | 470 / 703 / 764 | 609 / 1,319 / 1,915 | 290, 342, 11 | 10,876 | 1.84 | 258, 326 | 2 |
| | 2 | 457 / 1,093 / 1,587 | 611 / 1,451 / 2,822 | 300, 351, 11 | 10,729 | 1.54 | 258, 326 | 95 |
| | 3 | 348 / 527 / 663 | 608 / 1,315 / 1,817 | 286, 337, 11 | 10,750 | 1.56 | 258, 326 | 2 |
| | 208 kB | 348 / 528 / 628 | 608 / 1,312 / 2,279 | 288, 338, 11 | 10,708 | 1.59 | 258, 324 | 2 |
| rollover-bursty | 1 | 418 / 690 / 909 | 606 / 1,430 / 2,267 | 297, 347, 11 | 10,491 | 1.65 | 225, 325 | 2 |
| | 2 | 417 / 659 / 797 | 606 / 1,451 / 2,398 | 305, 357, 12 | 10,437 | 1.56 | 224, 327 | 2 |
| | 3 | 417 / 689 / 886 | 605 / 1,574 / 2,458 | 299, 352, 12 | 10,506 | 1.61 | 225, 327 | 2 |
| relay-outage | 1 | 412 / 1,176 / 1,920 | 530 / 1,606 / 3,176 | 168, 159, 8 | 22,379 | 1.96 | 171, 260 | 3 |
| | 2 | 412 / 1,175 / 1,760 | 527 / 1,412 / 2,605 | 175, 164, 9 | 22,366 | 1.98 | 177, 260 | 3 |
| | 3 | 412 / 1,175 / 1,937 | 525 / 1,504 / 3,494 | 171, 158, 8 | 22,541 | 1.86 | 177, 262 | 3 |
| field | 1 | 800 / 3,906 / 6,296 | 945 / 6,218 / 9,241 | 221, 187, 15 | 22,510 | 2.60 | 260, 685 | 2 |
| backlog | 1 | | 4,039 / 6,750 / 7,152 | 24, 19, 4 | 36,532 | 2.25 | | 3 |
| | 2 | | 4,755 / 7,811 / 8,176 | 24, 19, 4 | 36,100 | 3.20 | | 3 |
| | 3 | | 4,252 / 7,180 / 7,406 | 23, 19, 4 | 36,169 | 2.41 | | 3 |
| burst | 1 | 474 / 796 / 846 | 10,797 / 33,817 / 37,814 | 49, 76, 8 | 7,588 | 1.33 | | 4 |
| | 2 | 472 / 852 / 931 | 10,027 / 33,980 / 37,814 | 50, 76, 8 | 7,545 | 1.27 | | 4 |
| | 3 | 468 / 773 / 850 | 8,462 / 34,046 / 37,913 | 49, 73, 8 | 7,475 | 1.33 | | 3 |
| A third of burst | 1 | 417 / 570 / 609 | 509 / 606 / 686 | 27, 28, 7 | 8,722 | 1.30 | | 2 |
| | 2 | 416 / 474 / 564 | 504 / 560 / 585 | 26, 26, 7 | 7,939 | 1.44 | | 2 |
| | 3 | 416 / 470 / 568 | 502 / 538 / 541 | 25, 25, 7 | 7,214 | 1.54 | | 2 |
| overload-recovery, all sends | 1 | 1,310 / 19,071 / 23,740 | 349 / 30,867 / 31,818 | 250, 190, 31 | 127,137 | 2.65 | | 3 |
| drop-forwarding, all sends | 1 | 261 / 2,572 / 2,656 | 465 / 2,456 / 2,894 | 327, 265, 64 | 36,212 | 2.42 | 4,621, 260 | 2 |

- **0.1.0's first round is invalid.** The host withheld 931 CPU seconds, against 28 in the first round of 54fa1bf and under 3 in the others.
- **The lossy runs differ, and the cause was not traced.** The first overlapped the burst of overload-recovery. Sends of drop-forwarding were also 30 to 60 ms
  slower in that minute, while lossy polls were not, which suggests the shared disk. The second had a lag above the limit, although the longest machine stall was 12 ms.
  The workload still lacks three runs alone.
- **Burst.** The relays' receipts divided by five were 781, 806 and 872 at 24 s, and 718, 723 and 724 at a third of the load. That load used 64 to 74% of the core,
  so demand limited it. An earlier run at half the load gave 864, of which the three are 90 to 101%.
- **Recovery.** The burst ended at 50 s, and the sends of each second from 58 s on had a p99 of at most 0.7 s. Deliveries had caught up at 90 s. From 30 to 70 s the relays
  delivered 612 messages/s, so the backlog at capacity is 20 s × (1,500 − 612) / (612 − 60), or 32 s.
- **Relays that forward nothing** began at 60 s. The median of each second's p99 was about 2.6 s until 360 s, 568 ms in the next 30 s, and 415 to 423 ms from then on.
  54 of the 60 relays were active at the end.

| `field.toml`, all sends | Send to saved | Poll to delivered | Bytes per device |
| --- | --- | --- | --- |
| 2G | 3,033 / 5,419 / 8,040 | 3,711 / 8,651 / 12,124 | 21,717 |
| Proxy | 2,053 / 3,783 / 4,465 | 2,613 / 5,079 / 5,722 | 20,022 |
| 3G | 805 / 1,205 / 1,569 | 936 / 2,710 / 6,181 | 23,352 |
| 4G | 607 / 925 / 976 | 640 / 1,443 / 2,118 | 23,109 |

| `capacity` | Round | Messages per core-second: saturated, half rate | Messages/s | Empty poll in µs: first, new connection, resumed, open | Life cycle, µs | p99 at half the rate: saved, delivered |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 1 | 690; 421 | 1,980 | 1,255; 740 | | 48, 60 |
| | 2 | 964; 598 | 2,834 | 995; 535 | | 30, 47 |
| | 3 | 962; 576 | 2,811 | 970; 510 | | 31, 47 |
| 54fa1bf | 1 | 956; 758 | 3,041 | 1,280; 855; 750; 580 | 1,710 | 32, 51 |
| | 2 | 1,067; 767 | 3,474 | 1,015; 605; 375; 345 | 1,607 | 41, 58 |
| | 3 | 921; 748 | 2,893 | 1,150; 710; 565; 525 | 1,756 | 32, 49 |

`daemon` gave 788, 791 and 798 sends a second, with a p99 of 70, 77 and 69 ms, and backlogs of 5.33, 5.49 and 4.83 s.

`bandwidth` at f3bbe42 gave 488, 555 and 520 kB idle for seeds 1 to 3, and 1,255, 1,356 and 1,315 kB active. With 1% loss it gave 495, 564 and 551 kB, and
1,262, 1,372 and 1,341 kB. `--follow-hours 24` gave 1,505 kB.

### Empty polls

Each figure above is of 2,000 polls, or about one CPU second, so any periodic work in that moment changes it. Whether that explains the spread was not established.
Three alternated rounds with `--poll-count 10000` ran on a newer CPU, at a load average of 30 to 75:

| Empty poll, µs | 0.1.0 | f3bbe42 |
| --- | --- | --- |
| First | 1,107, 859, 1,085 | 1,104, 928, 980 |
| New connection | 646, 430, 642 | 533, 508, 628 |
| Resumed | | 336, 355, 415 |
| Open connection | | 354, 340, 368 |

## 003a593 against 0.1.0

Each of three rounds ran `rollover.toml` and then `capacity --seed 7`, one at a time. For 003a593, `relay-outage.toml`, `rollover-lossy.toml` and
`rollover-bursty.toml` followed, starting at 0, 15 and 75 s. The first round also started `field.toml` at 140 s and `backlog.toml` at 260 s. The third
omitted the lossy and bursty workloads for lack of time. Every message was saved and delivered, without a violation.

| Workload | Version | Round | Rollover send to saved | Poll to delivered | CPU s: relays, devices, services | Bytes per device | Busiest relay over the mean | Resumed sends: count, p50 | Lag |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rollover | 0.1.0 | 1 | 264 / 419 / 421 | 470 / 933 / 1,169 | 303, 335, 10 | 9,758 | | | 2 |
| | | 2 | 264 / 419 / 439 | 470 / 924 / 1,179 | 306, 336, 10 | 9,744 | | | 2 |
| | | 3 | 264 / 419 / 440 | 469 / 926 / 1,161 | 314, 345, 10 | 9,741 | | | 2 |
| | 003a593 | 1 | 264 / 419 / 438 | 486 / 954 / 1,263 | 263, 331, 11 | 10,148 | 1.51 | 261, 261 | 2 |
| | | 2 | 265 / 420 / 431 | 488 / 952 / 1,492 | 275, 348, 11 | 10,205 | 1.46 | 261, 261 | 2 |
| | | 3 | 264 / 419 / 429 | 488 / 950 / 1,160 | 264, 332, 11 | 10,229 | 1.49 | 261, 261 | 2 |
| rollover-lossy | 003a593 | 1 | 395 / 647 / 894 | 648 / 1,378 / 2,855 | 389, 415, 12 | 11,513 | 1.53 | 257, 326 | 38 |
| | | 2 | 392 / 883 / 1,336 | 652 / 1,624 / 2,963 | 397, 425, 12 | 11,491 | 1.59 | 258, 325 | 33 |
| rollover-bursty | 003a593 | 1 | 417 / 713 / 1,000 | 646 / 1,952 / 3,260 | 368, 401, 12 | 11,146 | 1.63 | 225, 324 | 3 |
| | | 2 | 416 / 689 / 932 | 646 / 1,836 / 3,125 | 376, 410, 12 | 11,093 | 1.62 | 225, 323 | 2 |
| relay-outage | 003a593 | 1 | 413 / 1,177 / 1,776 | 501 / 1,441 / 25,903 | 211, 181, 8 | 24,438 | 1.89 | 174, 263 | 3 |
| | | 2 | 413 / 1,177 / 1,774 | 504 / 1,757 / 28,033 | 217, 189, 9 | 24,864 | 2.11 | 174, 262 | 3 |
| | | 3 | 412 / 1,177 / 1,919 | 503 / 1,523 / 27,476 | 197, 174, 8 | 24,603 | 1.99 | 176, 261 | 2 |
| field | 003a593 | 1 | 801 / 3,924 / 6,038 | 931 / 6,287 / 10,150 | 256, 203, 14 | 23,335 | 2.56 | 259, 688 | 2 |
| backlog | 003a593 | 1 | | 6,431 / 10,043 / 10,330 | 28, 21, 4 | 38,186 | 3.10 | | 2 |

The host withheld 22 CPU seconds during the second lossy run, and 4 during the first. Whether that explains their difference was not established.
The workload should be repeated alone. The outage's slowest deliveries were not traced. The manual's outage figures for 0.1.0 are from
[an earlier run](network-emulation.md#989ba4b-on-the-new-workloads).

| `field.toml`, all sends | Version | Send to saved | Poll to delivered | Bytes per device |
| --- | --- | --- | --- | --- |
| 2G | 0.1.0 | 3,097 / 10,912 / 19,775 | 3,772 / 10,412 / 14,918 | 24,080 |
| | 003a593 | 3,084 / 5,439 / 8,831 | 3,711 / 9,085 / 12,247 | 22,734 |
| Proxy | 0.1.0 | 1,820 / 4,053 / 5,583 | 2,585 / 5,030 / 5,616 | 26,093 |
| | 003a593 | 2,006 / 3,848 / 4,776 | 2,591 / 5,194 / 5,825 | 20,843 |
| 3G | 0.1.0 | 849 / 2,482 / 3,678 | 956 / 3,043 / 4,653 | 25,107 |
| | 003a593 | 806 / 1,224 / 1,545 | 928 / 2,486 / 4,657 | 24,034 |
| 4G | 0.1.0 | 620 / 1,462 / 2,226 | 659 / 1,663 / 2,126 | 22,569 |
| | 003a593 | 601 / 921 / 944 | 619 / 1,704 / 2,132 | 23,970 |

The rows of 0.1.0 are from the comparison with 5ca0824.

| `capacity` | Round | Messages per core-second | Messages/s | Empty poll in µs: first, new connection, resumed, open | Life cycle, µs | p99 at half the rate: saved, delivered |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 1 | 932 | 2,724 | 985; 500 | | 30, 45 |
| | 2 | 920 | 2,683 | 995; 535 | | 27, 42 |
| | 3 | 896 | 2,647 | 975; 540 | | 26, 41 |
| 003a593 | 1 | 941 | 3,004 | 1,205; 535; 420; 375 | 1,729 | 38, 54 |
| | 2 | 930 | 3,013 | 1,170; 560; 410; 375 | 1,741 | 38, 55 |
| | 3 | 754 | 2,497 | 1,000; 540; 360; 355 | 2,015 | 31, 50 |

The medians do not show the [suspected regression](capacity-comparison.md) per message. The last run took about a minute longer than the others, which fits
a wait for anti-entropy. Its lower rate was not traced.

### Other figures of that time

These were measured during development, shortly before the commit that records them. Except for the daemon's, they are single runs on a machine
that was busy with other work.

| Measure | Method | Target | Result | Recorded in |
| --- | --- | --- | --- | --- |
| 1 kB sends through the daemon, 32 at once | `gullwing-bench daemon`, three runs on an idle machine | 1,000 a second | **Missed:** 653 to 709 | 08dda65 |
| Their p99 | The same | 100 ms | 82 to 92 ms | 08dda65 |
| A 60 kB send at 64 kbit/s | `gullwing send` through a shaped TUN link, with round trips of 50 to 700 ms | 45 s | 35 to 39 s over UDP, and 37 to 42 s over SOCKS5 | 931bbb2 |
| Its IP bytes | The same | 305 kB | 258 to 280 kB uploaded. **Missed** if downloads count too: 335 to 371 kB | 931bbb2 |
| 60 waiting messages at 32 kbit/s | One `gullwing receive`, with a round trip of 800 ms | 100 s and 350 kB, the first within 10 s | 78 and 84 s, with 253 and 262 kB downloaded. The upload and the first message's time were not measured | 37193f1 |
| Cold start of a full store after a shutdown | [`gullwing-bench full-store`](../docs/storage.md#measurements) on one core | 5 s | 4.0 to 4.9 s in three runs. A fourth **missed:** 6.1 s | 928db96 |
| The same after a crash | The same | 5 s | **Missed:** 9.2 s | 928db96 |
| Deliveries at three times the relays' capacity | `burst.toml` on one core; the devices were short of CPU too | 90% of capacity | **Missed:** 71 and 73% | 928db96 |
| Recovery from a burst | `overload-recovery.toml`; the devices were short of CPU too | 1.5 times the backlog at capacity | **Missed:** still saturated at the end, 280 s after the burst, with 8% of the messages unsaved and 241 `lost` | 32fa6c0 |
| A tenth of the relays forward nothing | `drop-forwarding.toml` | A normal p99, about 430 ms, within 10 minutes | **Missed:** 1,028 ms. Clients now leave unlisted guards, which was not measured | da65c1b |

`gullwing-bench bandwidth` counts [one phone's day](../docs/benchmarking.md#bandwidth). 003a593 had no valid figure for a phone that polls.

| Phone | Target | Version 0.1.0 | Last run |
| --- | --- | --- | --- |
| Idle, with a poll every 15 minutes | 0.6 MB a day | 0.52 (0.49–0.59) MB | **Missed:** 1.13 MB |
| 62 messages each way | 1.4 MB a day | 1.20 (1.15–1.23) MB | **Missed:** 2.21 MB |
| Idle and connected | 2 MB a day | 4.9 MB | **Missed:** 2.07 MB |
| Its connection attempts in an outage | 6 a minute | About 30 | **Missed:** 6.9 if packets vanish, and 6.1 if they are refused |

The last run of the first two rows had 90 relays and 1% loss. It advanced the calendar but not the timers, which [inflated it](phone-data.md).
The other two rows are of `--follow-hours 3` at commit 2085308, scaled to a day without a rollover.

## 5ca0824 against 0.1.0

The first two workloads started together, and then the other three. That was too much: the virtual CPUs waited 600 to 1,105 s for the host in
three of the four groups. **Rows with a lag above 50 ms do not measure the system.** The only violation was in 0.1.0's backlog.

| Workload | Version | Rollover send to saved | Poll to delivered | CPU s: relays, devices | Bytes per device | Lag |
| --- | --- | --- | --- | --- | --- | --- |
| rollover-lossy | 0.1.0 | 504 / 1,328 / 2,296 | 591 / 1,329 / 1,979 | 395, 407 | 11,455 | 2 |
| | 5ca0824 | 508 / 2,771 / 4,143 | 914 / 20,906 / 26,345 | 459, 484 | 12,545 | 554 |
| field | 0.1.0 | 859 / 6,025 / 12,845 | 952 / 6,136 / 10,879 | 280, 207 | 24,086 | 2 |
| | 5ca0824 | 944 / 4,188 / 7,090 | 1,068 / 6,324 / 9,093 | 317, 252 | 23,719 | 112 |
| rollover-bursty | 0.1.0 | 622 / 4,895 / 7,545 | 815 / 38,044 / 43,614 | 540, 517 | 12,286 | 899 |
| | 5ca0824 | 479 / 1,391 / 2,022 | 660 / 2,118 / 3,238 | 478, 506 | 11,272 | 162 |
| relay-outage | 0.1.0 | 419 / 9,036 / 21,332 | 498 / 1,342 / 13,271 | 314, 219 | 21,895 | 258 |
| | 5ca0824 | 419 / 1,189 / 1,974 | 514 / 1,614 / 29,737 | 279, 234 | 24,451 | 7 |
| backlog | 0.1.0 | | 3,986 of 5,747 `lost` | 38, 22 | 23,854 | 10 |
| | 5ca0824 | | 6,722 / 11,395 / 11,575 | 40, 29 | 38,202 | 17 |

## Figures of version 0.1.0

Release builds on one 32-core AMD EPYC virtual machine over loopback, with onion routing, fsync and all verification on.
[Benchmarking](../docs/benchmarking.md) describes the commands. A figure with a range is the median of three runs, alternated
with another version or a peer. The others are single runs.

### Latency through the rollover

`gullwing-bench run workloads/rollover.toml` at commit 446b314: 80,000 devices, 60 relays, 174 messages/s. Every run
delivered all 19,174 messages without a violation. A send on a new connection cannot take less than 400 ms, or 550 ms
where the client [cannot use UDP](../docs/client-links.md).

| Measure | Target | Baseline (commit e680037) | 446b314 |
| --- | --- | --- | --- |
| Send to saved, p50 | | 568 (568–569) | 263 (263–305) |
| Send to saved, p99 | 900 ms | 951 (951–952) | 418 (418–489) |
| Send to saved, p99.9 | 1,500 ms | 962 (961–962) | 421 (420–539) |
| Poll to delivered, p99 | 1,500 ms | 955 (954–955) | 932 (931–940) |
| Bytes per device | | 21,786 (21,786–21,958) | 9,766 (9,728–9,813) |
| Relay CPU, s | | 809 (773–821) | 278 (275–391) |

In the slowest run, the virtual machine's host was short of CPU.

| Workload | Commit | Target | Result |
| --- | --- | --- | --- |
| `rollover-silent.toml`: a tenth of the relays go silent | 446b314, profile-guided | all saved, p99 1,500 ms | All saved, p99 610 ms |
| `rollover-overload.toml`: three times the load | 5660489 | goodput holds, no violation | All 57,175 messages saved and delivered, without a violation. The p99 is 551 ms to saved, and 968 ms from poll to delivered. |
| `churn.toml --settle`, on four 8-core machines | 446b314, profile-guided | no violation | All 40,244 saved, 120 of them pending at the end, and 133,941 fragments credited, without a violation |
| [`fleet-peak.toml`](scaling.md): 4 million devices, with machines failing | 62b9fc8 | p99 900 ms | **Missed:** 964 ms, without a violation |

When the relays have CPU for only a third of the load, sends hold, and [deliveries](overload.md) run at 72 to 103% of
their rate at capacity. A machine with too little CPU for a workload also fails its deadlines, and reports `lost` and `late_deletion`.

### Bytes per phone

`gullwing-bench bandwidth` at commit d9f40b6: a poll every 15 minutes on 3,000 relays, with directory updates, handshakes
and cover envelopes. It omits IP headers, packet loss and retries. By calculation, each further idle mailbox adds about 0.25 MB.
Cover is random, and the ranges are of three seeds.

| Phone | Target | Result |
| --- | --- | --- |
| Idle | 1 MB a day | 0.52 (0.49–0.59) MB |
| 62 messages each way | 2 MB a day | 1.20 (1.15–1.23) MB |

### Server CPU

`gullwing-bench capacity --seed 7` at commit 8d33a78 on an idle machine, with the servers saturated on three cores and no violation in
any run. The baseline cannot saturate its servers, so its figure is not comparable.

| Measure | Target | Result |
| --- | --- | --- |
| Messages per core-second | 4,000 | **Missed:** 794 (738–801) |
| Empty poll on a new connection | 385 µs | **Missed:** 550 (505–570) |
| Highest rate, messages/s | | 2,324 (2,120–2,330) |
| Send to saved at half that rate, p99 | 38 ms | 34 (28–43): one run missed |
| Send to delivered at half that rate, p99 | | 49 (45–52) |

Ed25519 and X25519 alone take more than the 250 µs per message that the target allows. Storage relays use about two thirds of the
CPU time. The figure omits polls, token issuance, lease renewals, settlement and most cover. Half of an empty poll is kernel time.
At commit 446b314, a [profile-guided build](../docs/benchmarking.md#profile-guided-build) made an empty poll 16% cheaper. Its gain per
message was within the noise.

The peers ran the same traffic, each alternately with Gullwing on 12 cores of another machine. Neither has onion routing,
tokens or receipts. They had 4,096 messages in flight, against 192 here.

| Peer | Its messages per core-second | Gullwing's | Commit |
| --- | --- | --- | --- |
| Three rnostr 0.4.8 relays | 1,910 (1,886–1,956) | 745 (712–904) | 446b314, profile-guided |
| Five NATS 2.15.1 servers, with deletion | 2,697 (2,402–2,777) | 675 (670–754) | ce4eec5 |

## The cost of the fixes since 0.2.0

[Performance](earlier-figures.md#version-030-against-020) has the comparison of 7ca7d34. Three runs of dc9caa6 by the same method had medians within 4% of those.
One of its lossy runs had a send p99 of 918 ms. That was not traced, and did not recur at 7ca7d34.

## The rollover window before chains

Three alternated runs of `rollover-window.toml`, without a violation.

| Measure | Target | 5404910 | 49ee656 |
| --- | --- | --- | --- |
| Packets, millions | 0.55 of 5404910 | 5.56 (5.54–5.57) | **Missed:** 5.01 (4.98–5.02), or 0.90 |
| Relay CPU, s | 0.70 | 161 (157–166) | **Missed:** 154 (150–167), or 0.96 |
| Device CPU, s | 0.70 | 231 (227–236) | **Missed:** 220 (216–246), or 0.95 |
| Send to saved, p50 in ms | 270 | 267 (266–267) | 263 (263–264) |
| Send to saved, p99 | 430 | 423 (423–423) | 424 (424–426) |
| Send to saved, p99.9 | | 430 (430–431) | 568 (568–570) |
| Poll to delivered in the whole run, p99 | 1,500 | 978 (971–982) | 1,114 (1,103–1,118) |
