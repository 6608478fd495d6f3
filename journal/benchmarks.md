# Benchmark runs

The runs behind [Performance](../docs/performance.md), and the figures that they replaced.

## Method

Each comparison had a new 32-core AMD EPYC virtual machine that ran nothing else. The first had Linux 6.18 and a `net.core.rmem_max` of 4 MB, so
these runs say nothing about the usual cap of 208 kB. Both versions were built with `cargo build --release -p gullwing -p gullwing-bench`, and ran alternately
without a warm-up run. "0.1.0" is 989ba4b plus the load generator's [network emulation](network-emulation.md). Latencies are p50 / p99 / p99.9 in ms,
and lag is `schedule_lag_p99_ms`.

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

When the relays have CPU for only a third of the load, sends hold, and [deliveries](../docs/overload.md#measurements) run at 72 to 103% of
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
