# The baseline

The tag `baseline` is commit `e6800370347d24b08b527e26e6656182b0c3167c`, the first that carried a message end to end with
its tests, load generator and documents. It already has the ledger and repair, so their cost is included. Later versions
are measured against it.

Release build, 32-core AMD EPYC virtual machine, loopback. Latencies are p50 / p99 / p99.9 in ms. Every message of the
three workloads was saved and delivered, with no violation.

| Workload | Messages | Send to saved | Poll to delivered | Relay + service CPU, s | Bytes per device |
| --- | --- | --- | --- | --- | --- |
| smoke | 205 | 22 / 212 / 213 | 30 / 1,172 / 1,363 | 4.7 + 1.2 | 70,713 |
| steady | 119,777 | 264 / 575 / 588 | 263 / 570 / 580 | 981 + 11.6 | 135,382 |
| rollover, run 1 (sends in the window) | 19,174 | 577 / 966 / 990 | – / 983 / 1,287 | 979 + 11.8 | 21,808 |
| rollover, run 2 | 19,174 | 568 / 953 / 964 | – / 958 / 1,342 | 822 + 10.1 | 21,740 |
| rollover, run 3 | 19,174 | 569 / 952 / 965 | – / 956 / 1,341 | 864 + 10.5 | 21,980 |

`capacity`, in three runs: 278, 242 and 270 messages per core-second, and 920, 1,131 and 1,035 µs per empty poll. Each run
was stopped after 200 s, during its half-rate phase, so it has no latencies and no verdict. The baseline's generator counts
the wait for deletion in its highest rate (521 to 631 messages/s), so that rate cannot be compared with later ones.

On a machine that other work had saturated, the baseline collapsed: steady saved 6,416 of its messages, because each retry
resent everything and ignored late acknowledgements.

For comparison, one run of steady at 9e410c9, directly after the baseline's: 262 / 572 / 579 ms to saved, 266 / 836 /
1,029 ms to delivered, 924 + 10.8 s of CPU and 119,766 bytes per device. It left 9,834 fragments undeleted, against 1, all
within their deadline: holders that the recipient skips wait for anti-entropy.

## Later versions

`rollover.toml`, three runs of each. The first two rows were alternated with each other, and the third with the baseline. The
first run of 987f74e had a starved host, with a schedule lag of 2.5 s.

| Commit | Rollover send to saved, p99 | Poll to delivered, p99 | Relay CPU, s |
| --- | --- | --- | --- |
| 987f74e: two phases, TCP links | 10,650, 590, 592 | 15,458, 1,208, 1,211 | 814, 731, 807 |
| f21766d: three phases, datagrams, batching, admission control, cover | 585, 593, 573 | 1,457, 1,442, 1,379 | 422, 375, 375 |
| 908e6be: longer poll batches, one send guard sample | 572, 573, 572 | 1,483, 1,486, 1,392 | 311, 338, 317 |
