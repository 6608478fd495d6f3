# The independent promise check

`tools/promise-check` was written from the design and the manual, apart from the product and its load generator.
[docs/promises.md](../docs/promises.md) lists the promises and the checks.

## Every run

All runs have 4 validators and an issuer, and all but local 14 and those on 37 or more machines use the development profile. There are 24 relays
up to local 8, and 36 in later local runs. Local runs have 8 clients, 6 s epochs and
66 s of load, on 32 shared vCPUs at a load average of 20 to 120. *Stale* fragments were delivered while their relay was
unreachable and had not expired by the erasure deadline. *Remaining* is what all relays stored then.

| Run | Binary | Sent | Saved | Delivered once | Send to saved, p50 / p99 | Stale | Remaining / limit | Claims paid | Receipts paid / limit | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Local 1 | 632b74a | 360 | | | | | | | | Aborted |
| Local 2 | 632b74a | 875 | 875 | 875 | 1.0 / 18.9 s | 23, with expired ones | 8 / 42 | 273 | 4,193 / 5,705 | Failed coverage |
| Local 3 | 632b74a | 940 | 939 | 939 | 0.13 / 13.1 s | 19 | 1 / 0 | 252 | 4,437 / 5,705 | Failed erasure |
| 33 machines | 1ee832a | 6,078 | 6,077 | 6,077 | 1.3 / 42.7 s | 30 | 23 / 52 | 355 of 359 | 31,033 / 46,640 | Failed claims, receipts, coverage |
| Local 4 | 3740deb | 921 | 921 | 921 | 1.6 / 12.5 s | 7 | 39 / 76 | 242 | 4,826 / 6,660 | Failed coverage |
| Local 5 | 3740deb | 919 | 919 | 919 | 1.5 / 11.1 s | 160 | 0 / 0 | 225 | 4,130 / 5,660 | Passed |
| Local 6 | 84dc3e5 | 925 | 924 | 924 | 1.6 / 13.0 s | 94 | 1 / 4 | 238 | 4,505 / 5,860 | Passed |
| 34 machines | 10763ea | 6,752 | 6,752 | 6,752 | 0.08 / 23.1 s | 471 | 0 / 0 | 425 of 426 | 31,808 / 44,060 | Passed |
| Local 7 | 1bedf32 | 927 | 927 | 927 | 0.07 / 0.58 s | 106 | 0 / 0 | 194 | 4,028 / 5,300 | Passed |
| Local 8 | 138a571 | 916 | 916 | 916 | 0.11 / 0.49 s | 131 | 0 / 0 | 222 | 4,044 / 5,280 | Passed |
| Local 9 | ce7531e | 884 | 879 | 879 | 0.19 / 0.63 s | 152 | 0 / 0 | 303 | 4,283 / 4,995 | Passed |
| Local 10 | ce7531e, frequent cover | 910 | 909 | 909 | 0.21 / 0.75 s | 136 | 0 / 0 | 310 | 4,601 / 5,205 | Passed |
| Local 11 | d06fca0 | 5,678 | 5,673 | 5,673 | 0.23 / 3.9 s | 1,164 | 0 / 0 | 256 | 27,599 / 32,205 | Passed |
| 37 machines | 908e6be | 6,660 | 6,660 | 6,660 | 0.18 / 19.2 s | 622 | 0 / 0 | 423 of 426 | 36,499 / 42,495 | Passed |
| Local 12 | 908e6be | 5,574 | 5,566 | 5,566 | 0.25 / 4.5 s | 962 | 0 / 2 | 259 | 26,966 / 31,885 | Passed |
| Local 13 | 108eafd | 937 | 937 | 937 | 0.17 / 0.61 s | 162 | 0 / 0 | 296 | 4,760 / 5,360 | Passed |
| 37 machines, client sessions | 9934c45 | 6,671 | 6,671 | 6,671 | 0.21 / 26.9 s | 501 | 0 / 0 | 406 of 409 | 34,865 / 45,685 | Passed |
| 37 machines, compact fragments | 446b314 | 6,704 | 6,704 | 6,704 | 0.21 / 37.4 s | 510 | 0 / 0 | 419 | 35,723 / 46,155 | Passed |
| Local 14 | Half an hour before caf315d | 909 | 909 | 909 | 0.19 / 0.55 s | 154 | 0 / 0 | 310 | 4,522 / 5,190 | Passed |
| 39 machines, rolled-back clients | caf315d | 6,688 | 6,688 | 6,688 | 0.24 / 25.6 s | 630 | 0 / 0 | 438 of 440 | 35,041 / 46,415 | Passed |
| 39 machines, shared commits | 3e35cc9 | 6,687 | 6,687 | 6,687 | 0.21 / 25.8 s | 660 | 0 / 0 | 444 of 446 | 33,779 / 44,760 | Passed |

No completed run lost, repeated, altered or misdelivered a message, and the balances always summed to the supply. Each
unsaved send had returned no result, as is expected when its daemon is killed.

## The run on 33 machines

One AMD EPYC core each: a node per machine, and 16 clients on 4 machines, at a nominal 40 messages a second for 180 s,
with 10 s epochs. It took 9 minutes and 4.9 core-hours. The network was founded with the commands of
`docs/deployment.md`, plus a `sync` after copying `network.toml`, after one rehearsal on loopback. The guide needed no
correction. Key generation between four machines took 0.2 s, and five machines assembled the same network id.

| Seconds into the load | Fault |
| --- | --- |
| 11, 110 | Power loss on 3 client machines |
| 19, 21, 102, 104 | Three relays and a validator destroyed |
| 29, 275 | Power loss on all validators, the second time with a bare quorum |
| 35 | Power loss on the issuer |
| 46 to 70 | A partition into halves across two rollovers, with 2 validators on each side |
| 80 to 94 | Two relays, a validator and a client machine paused |
| 131, 250 | Power loss on all relays |
| 153 to 180 | Two relays of each parity partitioned |

Only 7 saved messages were undelivered at the relays' first power loss, so it is a small sample of their `fdatasync`.

## The run on 34 machines

That run was repeated once, with 5-epoch claim and audit
windows and 200 s of load. The client machines had two cores, and the ledger's recorder had its own machine. It took 10
minutes and 6.0 core-hours. All 14 checks passed, including the stricter coverage check below, which was written before the
record was read.

| Seconds into the load | Fault |
| --- | --- |
| 8, 10, 126, 128 | Three relays and a validator destroyed |
| 16, 304 | Power loss on all validators, the second time with a bare quorum |
| 22 | Power loss on the issuer |
| 30 to 63 | Two client machines without power |
| 57, 134, 279 | Power loss on all relays |
| 80 to 104 | A partition into halves across two rollovers, with 2 validators and 8 clients on each side |
| 109 to 124 | Two relays and a validator paused |
| 110 to 139 | A client machine paused |
| 174 to 200 | Two relays of each parity partitioned |

- At the relays' first two power losses, 427 and 583 saved messages were undelivered, of which 23 and 24 had been saved
  in the last second. All arrived within 11 s.
- All relays stored 0 fragments 5 s after the last heal.
- The one failed claim is that of a relay that was destroyed between its claim and its audit.
- 393 sends first returned `pending`. The longest, 60 s, began with the partition, and its sender was then paused.

## Three phases, datagram sessions, admission control and cover

Another checker, who wrote none of these changes, made the runs from local 9 on. No check, limit or timing was relaxed. One
check is new: a message is saved only on the phase that stores its epoch. It was applied to the record of local 9 afterwards.

- The faults still hit holders. In local 13, the wiped relays held fragments of 23 undelivered messages, those with old
  disks of 44, and the last paused and killed ones of 96 and 118. The four earlier relay faults hit almost no undelivered
  message, since every recipient is then online, so they test only failover.
- At the default rate, a run has about one cover envelope or none. Local 10 therefore used a build whose `mean_cover_interval`
  was 0.5 s instead of 36 minutes. No cover was delivered as a message, and no fragment remained. The record does not count
  cover envelopes, and its credit limit has 13% of slack.
- Local 11 and 12 used `--rate 100`. In local 12 the relays also shared one core until a fault restarted them. Some guard refused
  over 90% of its clients in 2 of 19 samples during the load, so this tests short refusals, not a sustained overload.

### The run on 37 machines

One core each, a release build and an MTU of 1,500: 27 relays, 4 validators, an issuer, the ledger's recorder, and 16 clients
on 4 machines. The load was a nominal 40 messages a second for 200 s, with 10 s epochs and 5-epoch claim and audit windows. It
ran once, and took 9 minutes and 5 core-hours. All 15 checks passed.

| Seconds into the load | Fault |
| --- | --- |
| 1 to 28 | Of each relay's packets, 3% lost, 5% duplicated and 10% reordered |
| 7, 294 | Power loss on all validators, the second time with a bare quorum |
| 15 | Power loss on the issuer |
| 22 to 54 | Two client machines without power |
| 48, 122, 271 | Power loss on all relays |
| 68 to 92 | A partition into halves across two rollovers, with 2 validators and 8 clients on each side |
| 97 to 128 | A client machine paused |
| 98 to 116 | A relay of each phase and a validator paused, for 15 s each |
| 126 to 136 | A relay of each phase and a validator destroyed |
| 173 to 198 | Two relays of each phase partitioned |

- Both partitions cut UDP. Each relay's machine sent the recorder two datagrams a second, and exactly those of the other side
  stopped arriving. The relays' `datagram_cells_total` shows that they used sessions.
- At the relays' first two power losses, 440 and 728 saved messages were undelivered, of which 16 and 24 had been saved in the
  last second. All arrived within 14 s, although the three relays that were destroyed 4 to 6 s after the second one held
  fragments of 66, 271 and 125 undelivered messages.
- The three failed claims are those of destroyed relays, with `missing_response`.
- 293 sends first returned `pending`, and the longest took 61 s. After the first partition healed, the last pending sends of
  running clients took 8 to 12 s more.

## Client sessions, deferred polls and incomplete seals

A third checker, who wrote none of the product, repeated the run on 37 machines at 9934c45. The 15 checks, the load and the
MTU are unchanged. It ran once, and took 11 minutes and 7.8 core-hours, start-up and rehearsal included. No check failed.

| New promise since 8726cf4 | Coverage |
| --- | --- |
| A client's UDP session survives loss, repeats, reordering and its guard's restart | Two periods of packet faults, and the relays' power losses. `datagram_connections_total` shows that clients used sessions |
| A client falls back to TCP | One client machine silently dropped its datagrams to all relays |
| After a gap, `receive` may wait, but one call returns everything | `check-gap` |
| Interrupting `receive` is safe; `--no-wait` does not wait | `check-gap` |
| An incomplete seal of a delivered message is deleted | `check-gap`. The older erasure check still excuses such seals, but excused none here |
| No datagram with `--tcp-only` or SOCKS5; a changed port or address; the guard's limits; unlinkable deferrals; several mailboxes; one repair index across a partition | Not covered |

At 10 s epochs a deferral lasts at most 65 ms, too short to interrupt. So a second network with 100 s epochs, where it lasts up to
6.5 s, ran on the same machines and had the same faults, except the UDP block. For it, the validators had two cores, and the
ledger's recorder, which also ran its 32 command-line clients, had four. Its checks were written before any run and not changed.

| Seconds into the load | Fault |
| --- | --- |
| 1 to 30 | Of every machine's packets, 3% lost, 5% duplicated and 10% reordered |
| 7, 304 | Power loss on all validators, the second time with a bare quorum |
| 16 | Power loss on the issuer |
| 24 to 58 | Two client machines without power |
| 51, 128, 280 | Power loss on all relays |
| 72 to 96 | A partition into halves across three rollovers, and one of the second network, with 2 validators and 8 daemons on each side |
| 102 to 129 | A client machine paused |
| 102 to 118 | A relay of each phase and a validator paused |
| 129, 144 | A relay of each phase destroyed, then a validator |
| 148 to 206 | UDP blocked on one client machine. Of another's packets, 10% lost, 5% duplicated and 20% reordered |
| 182 to 206 | Two relays of each phase partitioned |
| 350 to 383 | Second network: all but two storage relays paused across a rollover |

The fault scheduler drifted, so the last heal came 6 s after the load instead of 2 s before its end. That left less time for
the erasure, which took under 5 s.

- At the relays' first two power losses, 462 and 541 saved messages were undelivered, of which 22 and 18 had been saved in the
  last second. All arrived within 12 s. The three failed claims are those of destroyed relays, with `missing_response`.
- With UDP blocked (167 datagrams dropped), 502 sends took at most 0.51 s. At 10% loss, 520 took at most 0.48 s, and on the
  unaffected machine 553 took at most 0.38 s. With 3% loss on every machine, p99 was 1.3 to 1.6 s.
- The tail is worse than in the previous run: p99 is 26.9 s against 19.2 s, and 475 sends first returned `pending` against 293.
  After the first partition healed, the last pending sends of running clients took up to 18 s more, against 12 s. Pauses began
  6 s after that heal in both runs. Each is one run, with other sides and processors, so the cause is not known.
- The second network's 919 messages, of five epochs, were each printed once. Every `receive` after the gap announced a wait of 3 to 7 s
  and ended within 7.4 s; with `--no-wait` it took at most 1.5 s. The 8 interrupted calls had printed 4 to 18 messages
  each, and the next call printed the rest.
- 39 sends of its last epoch returned with one or two acknowledgements. All relays stored 0 fragments 33 s after the last poll.

The rehearsal of `record-gap`, on loopback with 6 s epochs and no fault, printed only 150 of 164 messages. The other 14 belonged to
recipients that got SIGKILL, and were in their histories. During a wait of at most 3 s, `receive` holds back committed messages to
sort them, and a later call does not print them. SIGINT prints them. The check allows this, since a commit and a write to stdout
cannot be atomic, but the interval is seconds long and the manual's "interrupting is safe" did not exclude SIGKILL.

## Noise handshakes, compact fragments and shared manifests

A fourth checker, who wrote none of the product, ran the release binaries of 446b314 through the promise check, the simulator and
the load generator. No check, limit, workload or seed was changed. The promise check passed. **Two simulator seeds failed, and so did
`churn.toml` on a quarter of its specified cores.** Everything together took about 30 core-hours on AMD EPYC machines.

| New promise since 541c15c | Coverage |
| --- | --- |
| Noise sessions start despite loss, repeats, reordering and restarts | The packet faults and power losses, and four seeds in five. Not forged handshakes |
| The puts of a lost manifest are sent again | The packet faults, by their outcome only |
| A bad or incomplete compact fragment is fetched again in full | `corrupt-reads.toml`, the simulator and `check-gap`. Not invented fragments |
| A silent substitute is replaced without a backoff | No check bounds the time of one send that tightly |
| An owner's invalid tombstone affects only its own envelope | Not covered: all these recipients sign valid ones |
| Goodput under overload | Not covered. `burst.toml --relay-core-count 1` ran, but its p99 of 715 ms shows no sustained overload |

### The promise check

The machines, the MTU, the load and the second network are those of the previous run. It ran once, and all 15 and 5 checks passed.

| Seconds into the load | Fault |
| --- | --- |
| 0 to 29 | Of every machine's packets, 3% lost, 5% duplicated and 10% reordered |
| 6, 296 | Power loss on all validators, the second time with a bare quorum |
| 14 | Power loss on the issuer |
| 21 to 54 | Two client machines without power |
| 47, 125, 272 | Power loss on all relays |
| 70 to 94 | A partition into halves across two rollovers, and one of the second network, with 2 validators and 8 daemons on each side |
| 100 to 128 | A client machine paused |
| 101 to 116 | A relay of each phase and a validator paused |
| 129, 134 | A relay of each phase destroyed, then a validator |
| 141 to 199 | UDP blocked on one client machine. Of another's packets, 10% lost, 5% duplicated and 20% reordered |
| 173 to 199 | Two relays of each phase partitioned |
| 350 to 383 | Second network: all but two storage relays paused across a rollover |

- At the relays' first two power losses, 402 and 530 saved messages were undelivered, of which 13 and 18 had been saved in the
  last second. All arrived within 15 s. No relay reported a fragment after the last heal.
- The p99 of 37.4 s is mostly the pause: 97 of the 109 sends above the previous p99 are of the paused machine. 436 sends first
  returned `pending`. After the first partition healed, the last pending sends of running clients took up to 11 s more, against 18 s.
- The slowest sends under the last faults are slower than in the previous run: 4.2 s against 0.51 s with UDP blocked (599 sends, 366
  datagrams dropped), 2.1 s against 0.48 s at 10% loss (622), and 1.2 s against 0.38 s on the unaffected machine (626). Each is one
  run, with other partitioned relays, so the cause is not known.
- The second network's 920 messages were each printed once, with 12 completed and 8 interrupted waits. All 38 incomplete seals were erased.

### The simulator

Seeds 0 to 9,999 had 106,190 faults. All 117,412 messages were saved, 117,261 were delivered, and 151 ended as `pending`.
Two seeds report `unrepaired`. Both use 4-of-7 on a phase of ten relays, and end with six of the seven indexes, so no message was lost.

| Seed | While sending | Later |
| --- | --- | --- |
| 464 | Inbound UDP is blocked at the middles. Relays 29, 2 and 26 store a substitute put, but most of their acknowledgements are dropped. All three end with a copy of index 2 | The holder of index 6 is replaced by a relay that joins another phase |
| 9063, two envelopes | Inbound UDP is blocked at 16 relays. The three spare relays get substitute puts, and end with copies of indexes 0, 1 and 3 | The holder of index 6 is wiped, and rebuilds index 5, whose holder is down and later returns with it |

The second row's repair is inferred from the faults and the final holders. In both seeds no relay is left that may take index 6. That is
the limit which `docs/replication.md` attributes to repeated outages, but here one send used up every spare relay:
`submit_missing_fragments` had no limit on substitutes. Neither its rule nor the replication module had changed, and both seeds pass on
the build from before these changes. Any change of timing gives a seed another history, so 2 failures against 0 do not show that the
new hedging made this more frequent.

Since 5660489 a hedge does not take the last of three or more spare relays. Both seeds then passed, as did the other 9,998 and the 17 fault
workloads. A send with five of its ten relays silent and undetected now takes 22 s. The cause is rarer but not gone: a put that
times out may be stored too, and one spare relay repairs only one loss.

### The load generator

Each run was on the loopback of one 8-core machine unless stated, and the fault workloads ran two at a time.

| Workload | Schedule lag, p99 | Result |
| --- | --- | --- |
| All 17 of `faults/`, with `--settle` | 3 to 34 ms | Every message saved and delivered, credit in each, no violation |
| `burst.toml --relay-core-count 1` | 2 ms | 3,858 of 3,858 delivered, no violation |
| `steady.toml` | 247 ms | 119,777 of 119,777 delivered, no violation. The latencies are not comparable |
| `churn.toml --settle` | 4,375 ms | **Failed:** of 40,244 messages, 126 unsaved and 1,627 `lost`; 1,104 `late_deletion` |
| The same on four machines, for its specified 32 cores, run once after that failure | 33 ms | All saved, 40,124 delivered, 120 pending, 133,941 fragments credited, no violation |

The failed run's machine was saturated at every rollover. To see whether that failure is new, four 8-core machines then each ran the
build from before these changes and 446b314, two in each order. A first attempt did not start, because agents still had its port.

| Machine | Lag, before / after | Unsaved | `lost` | `late_deletion` |
| --- | --- | --- | --- | --- |
| 1 | 7.8 / 4.6 s | 2,172 / 179 | 3,957 / 1,432 | 3,483 / 1,708 |
| 2 | 6.9 / 5.3 s | 1,081 / 470 | 2,900 / 1,879 | 1,594 / 1,280 |
| 3 | 4.2 / 1.9 s | 382 / 0 | 1,604 / 5 | 1,962 / 1 |
| 4 | 8.3 / 7.0 s | 3,401 / 1,284 | 4,284 / 3,194 | 4,683 / 2,266 |

All eight failed, the newer build by less on every machine, and none had another kind of violation. `lost` grows with the lag, which
suggests that those messages are only late. These runs do not prove that, since they end 20 s after the load.

## Rolled-back clients, complete polls and confirmations

A fifth checker, who wrote none of the product, listed what is promised since 989ba4b and added `check-rollback`. The 15 checks of the
daemons are unchanged. `check-gap` now accepts exit code 3 from an interrupted `receive`, and rejects 0 if that call left a message.

| New promise | Coverage |
| --- | --- |
| A sender that is restored from a copy loses no saved message | `check-rollback`: durability |
| A restored recipient gets every later message, and none twice | Durability and uniqueness |
| `receive` exits with 3 if it may have missed a message | Completeness, under outages, short timeouts and SIGINT |
| No false `confirmed`, and `missing` only for a message that can no longer arrive | Confirmations; missing, but only without a rollback and within the retention |
| Resumed sessions, parity and repeated cells deliver each message once | The packet faults, by their outcome only |
| A missing message is sent again by itself | Counted below, but not checked |
| Lists, key changes, blocking, daemon cursors, mirrors, slow links, wrong clocks, lying relays, floods, committee changes, the upgrade | Not covered |

### Findings of the rehearsal

One `local-rollback` run with 100 s of load had 24 rollbacks, and delivered all 213 saved messages.

1. **A false `missing`, in a conversation without a rollback.** A send returned `pending` with two fragments just before a rollover. The
   recipient reported that envelope as `missing` when it closed the epoch, and got the message 2.4 s later from the sender's outbox.
   Fixed by "Keep an incomplete envelope pending until it expires".
2. **A confirmed message is not sent again.** Rollbacks removed 32 deliveries from recipients, and the senders still had 24 of those
   messages. Ten arrived again. The other 14 had been confirmed, which erases their seed. The confirmation was true when it was made, so no
   check fails, but the manual promised a repetition without this exception. It now states it.

### The run on 39 machines

The release build of caf315d, which has the first fix, ran once, and all 15, 6 and 8 checks passed. The machines, the MTU, the load and the
second network are those of the previous run. A third network with 60 s epochs shared them, and two more machines of eight cores were each to run 15 pairs of
`record-rollback` until second 325. One daemon machine used `--tcp-only`; UDP was not blocked. It took 10 minutes and about 10 core-hours.

**Only one of the two rollback machines ran.** The other's recorder exited before the load, 13 s after the nodes had started: one of about 45
concurrent `init` commands exited with 1, "the issuer was not reached: the relay is overloaded". Which relay refused it, and why, is not known.

| Seconds into the load | Fault |
| --- | --- |
| 0 to 29 | Of every machine's packets, 3% lost, 5% duplicated and 10% reordered |
| 29 to the end | Of every machine's packets, 1% lost |
| 5, 290 | Power loss on all validators, the second time with a bare quorum |
| 13 | Power loss on the issuer |
| 20 to 53 | Two daemon machines without power |
| 46, 125, 272 | Power loss on all relays |
| 69 to 93 | A partition into halves across a rollover of the third network and two of the first, with 2 validators and 8 daemons on each side |
| 99 to 129 | A daemon machine paused |
| 100 to 115 | Three relays and a validator paused |
| 130 to 134 | A relay of each phase and a validator destroyed |
| 141 to 199 | Of a daemon machine's packets, 10% lost, 5% duplicated and 20% reordered |
| 143 to 324 | The same on the rollback machine, with a delay of 150 to 200 ms |
| 173 to 198 | Six relays partitioned, two of each phase of the first network |
| 240 to 265 | Third network: all but two storage relays paused across a rollover |
| 300 to 333 | Second network: the same |

- **Rollbacks.** 207 rollbacks undid 448 saved sends and 422 deliveries. All 2,038 saved messages arrived, and none of 1,656 confirmations was early.
  `receive` exited 1,500 times with 0, 558 times with 3 and 6 times with 1. It had missed a saved message in 180 of the exits with 3, and in none with 0.
- **Repetitions.** Of the 422 undone deliveries, 61 arrived again, 232 had been confirmed, and 119 were undone at the sender too. The other 10 stayed
  `unconfirmed` and were not in the final history. All are of pairs in which both clients were rolled back; they were not traced further.
- **Power losses.** At the relays' first two, 483 and 964 saved messages were undelivered, of which 21 and 18 had been saved in the last second. All arrived
  within 21 s. The two failed claims are those of destroyed relays, with `missing_response`.
- **A send class with one relay.** All 302 sends of the epoch from second 185 took 7 to 14.5 s, and 174 first returned `pending` with "the directory lists no
  usable middle relay". The faults had removed three of the four relays of the class that forwarded sends. A client uses no other class, so it waited for the
  rollover or the heal. That costs only time, but on a network of 27 relays with the default epoch it could be hours.
- **Late notifications.** Of the daemons' 5,725 `confirmed` notifications, 676 preceded the recipient's `receive` notification by over 0.2 s, and by up to 48 s
  across the pause. `follow` withholds a backlog's events for up to 2 minutes after committing them, which would explain it. The record has no commit times, so
  only the command line's confirmations are checked.
- After the first partition healed, the last pending sends of running clients took up to 9 s more, against 11 s. 664 sends first returned `pending`.
- The second network's 810 messages were each printed once, with 12 completed and 8 interrupted waits. All 33 incomplete seals were erased.

### Review of the tests that changed since 989ba4b

A model compared each test function, support function and constant by name, and read the diffs of the checker and of the simulator's checks. No seed, workload file or version 1
fixture changed. Most differences only follow a new signature. These change what is expected:

| Test or check | Change | Verdict |
| --- | --- | --- |
| `regression_seeds_have_no_violation` | Runs both original scenarios, and the extended one | Stricter |
| `check_acknowledgements` | Skips an envelope of which a holder has a receipt, and a relay after its rollback | Sound: only a recipient that opened it can sign one, and an old disk was already skipped |
| `check_repairs` | Expects one honest index fewer if a relay lies, or one fewer for each lying holder | Unchanged without liars. A phase is no longer than a list, so its liar is on every list. With two lying holders, 3-of-5 is not checked |
| The checker's rollback rules | Excuse a repeated delivery and a pending send | As the workload format specifies, plus 10 ms for the restart |
| `check_deletion` | For a rolled-back sender, checks only the acknowledged holders, from a token's last delivery | Unchanged without rollbacks. Wider than its cause: it also skips the hedged and repaired copies of tokens that were used once |
| `may_have_lost_part` | Excuses a long message whose recipient is rolled back | **Weaker than P1 and the format.** Now a stated limit of P1 |
| The client's, ledger's and replication's test networks | Keep lists of 10, while the default is 14 | As strict, but they do not test the default |
| `the_last_spare_relay_replaces_only_failed_puts` | The last spare relay is used after 2.0 to 2.6 s instead of 21.9 s | A deliberate trade for latency. The regression seeds still check the repair |
| `receives_seven_epochs_in_one_poll_and_then_asks_only_for_the_current_one` | One more poll precedes the count of three fetches | Slightly weaker. That poll may ask only for the current epoch |
| `check_coding_threshold` | Expects exit code 3 while holders are down | Required by the new exit code |
| Three tests with `receive_texts_in_outage` | Accept exit code 0 or 3 | The same texts are required, but the exit code is no longer checked |
| `assert_paid_for` | No cap at the leaf count | Required by the pay of small sponsors. Still exact |
| The store's crash model, `invalid_tombstones_of_a_recipient_cause_one_repair_per_holder` | No receipt without a stored fragment | Required. Each acknowledged receipt must still survive |
| `counts_for_the_same_index_of_a_token_after_a_restart` | Two indexes of two tokens, not three of one | Required by the limit of two |
| Two tests of final answers | Certify the time first | Required: only certified time closes an epoch |
| Two tests of funded keys | Escrow 5 units | Required: a key without escrow is not listed |
| Two failover tests, `no_send_guard_carries_both_directions_even_if_it_is_connected` | Only the default options | The others were removed. Same limits |
| Two tests of blocked networks | Stop the validators | As strict: validators are now mirrors and send probes |
| Two mempool and two cache tests | Replaced by tests of floods | Follow the new bounds on unpaid work |
| The pacer, the timer, the replay and session windows, repeated hellos | New constants | Follow the new design. A window may be off by one packet, and a hello gets three answers instead of one |
| A suspended session, the client's backoff, a version mismatch | More assertions, or a lower limit | Stricter |
| Tests of newer formats, `settles_from_the_stored_samples` | Version 3 is the newer one; version 1 is migrated instead of rewritten byte for byte | As strict |
| An existing contact name, a missing key share | No longer errors | Required by replaced links and resharing |
| `deletes_an_abandoned_seal_of_an_open_or_closed_epoch_after_the_delivery` | The seal is still `pending` after its epoch closes | Required by the fix of the false `missing` |
| `a_relay_joins_a_founded_network_goes_silent_moves_and_retires` | Waits until every vote for the old address is withdrawn | Same assertions, and one more. It no longer moves a relay that still has a vote |
| Tests of the issuer's links and of relays' datagrams | Use the shared simulated network | Same assertions and counts |
| The `envelope` fuzz target | A header may lose ranges, and then the advertised key | Exact without a header, as before |

## Shared commits, pushed hints and admission by the storage delay

A sixth checker, a model that wrote none of these changes, read the product's and the tests' diffs since 22bcc0f against the promises, and
repeated the run on 39 machines. It then wrote the first fix below, which nobody else has reviewed. It only skimmed the changes to the benchmarks and one renaming commit.

### Findings of the review

It found nothing that loses a saved message, gives a wrong answer or breaks a stored format. These two faults were found by reading, and not exploited.

1. **A guard could mark a follower.** A relay accepted a hint from any member of the group that the request named, but pushed it to every subscriber
   with that address tag. A guard that knew an address could name it under one of its own groups, and see which client got the push, without spending a
   token. Fixed by "Push a hint only to subscribers of its own group".
2. **One lying storage relay could make guards refuse clients.** Probes were drawn with replacement, so one relay of nine had three of the last five samples 1% of
   the time. A reported delay of 65 s then cut admissions to 2% in one step. Fixed by "Probe five distinct operators for the storage delay". Three
   lying operators are still the median at times, and fewer can be while other probes go unanswered. Five sessions a second are always admitted.

It left these:

- A member of a mailbox's own group can repeat hints, and the follower does not limit the full polls that they cause.
- The index file summarizes what the page cache holds. After a failed `fdatasync`, a restart and then a power loss, it could list a slot as empty whose erasure never reached the
  disk. That fragment would not be served, but its bytes would stay until the slot is reused or read.

| Test or check | Change | Verdict |
| --- | --- | --- |
| `late_deletion`, `unsynchronized_save`, `unrepaired` | The six changes listed [below](#review-of-the-changed-fault-tests) | Sound. Each new exemption is a case in which no node can act |
| `unrepaired`, hedged puts | Excused a member that a sender had bound to a duplicate index | **Weaker:** it would have passed seeds 464 and 9063. Reverted |
| The simulator's extended scenario | One seed in 16 has default epochs and an unnoticed outage | Tests hints more strictly. Those seeds have another extended history, without a rollover |
| Three latency bounds over 24 seeds | Moved to `tests/clients` | Same limits and seeds, but other random draws |
| `a_slow_guard_with_few_clients_refuses_none` | A unit test instead of a service test | Five sessions a second instead of three, but no running relay |
| Two tests of the index file | The file stays after a start | Required by its new design. Same assertions on the content |
| The tests of the timer, the pacer, frame buffers, shared prefixes and protected cells | New constants and signatures | As strict |

### The run

An optimized build of 3e35cc9 without LTO ran once, and all 15, 6 and 8 checks passed. No check was changed. The machines, the MTU, the three networks, the load and
the faults' times are those of the previous run. Both rollback machines ran, one on each side of the first partition, and one of them had the 10% loss and the delay.
It took 9 minutes and 9 core-hours.

| New behavior | Coverage |
| --- | --- |
| Acknowledgements share the commit of a put | The relays' three power losses, with the checks of durability and receipts |
| Batched and repeated acknowledgements, pushed hints, shorter directory updates, the store's writer thread | By their outcome only. The record does not count them |
| Sends through the idle phase | The last partition left one relay in a send class of the first network |
| The index file | Not covered: a store needs 8,192 slots to write one, and over 131,000 to write one while it runs |
| Admission by the storage delay, lying relays, slow links | Not covered |

- **Power losses.** At the relays' first two, 513 and 939 saved messages were undelivered, of which 14 and 22 had been saved in the last second. All arrived
  within 24 s. The two failed claims are those of destroyed relays, with `missing_response`.
- **A send class with one relay.** Of the 301 sends of the epoch from second 185, 300 took under 1 s, against 7 to 14.5 s in the previous run. The other
  started at the rollover, returned `pending` without an acknowledgement or a reason, and was saved after 14.5 s. The record does not show why.
- **A receive class with one relay.** The same faults left one relay in the third network's receive class, and polls use no other. So `receive` exited 172 times with
  "no relay answered" during those 25 s, and once in the first partition.
- **Rollbacks.** 450 rollbacks undid 945 saved sends and 911 deliveries. All 4,302 saved messages arrived, and none of 3,412 confirmations was early.
  `receive` exited 2,874 times with 0 and 793 times with 3. It had missed a saved message in 235 of the exits with 3, and in none with 0.
- After the first partition healed, the pending sends of 14 daemons took up to 6 s more, against 9 s. The other two were then paused. 512 sends first returned `pending`, against 664.
- The second network's 777 messages were each printed once, with 12 completed and 8 interrupted waits. All 35 incomplete seals were erased.

## What failed, and why

1. **Local 1.** The shell that started the run exited, and the paused relays of the orphaned process group got SIGHUP.
2. **Local 2, a product bug.** Sends stayed pending for 19 to 42 s, 18 s of it on a healthy network, and were saved
   within 0.1 s of an explicit `receive`. The daemon reset its retry backoff only when the outbox was empty, which a
   busy one never is. Fixed by "Give each pending message its own retry backoff", from local 4 on. The longest send
   since then took 33 s, during faults.
3. **Local 2, coverage.** Four messages had no notification because their recipient was killed, so they counted as
   undelivered and raised the limit by 40. The recorder now reads the history after connecting, as the manual says. The
   deadline went from 4 epochs to 3, and expired fragments no longer count as stale. All three tighten the check.
4. **Local 3, erasure.** One fragment stayed until its epoch expired. A send to a client had spanned that epoch's end, and
   the client had reported one fragment of that epoch as pending. Nobody can open or delete such an envelope. The check
   allowed for this, but took the number from the last poll, which omits closed epochs. It now takes all pending
   reports, and also requires a send that outlasted the epoch. The same record passes with a limit of 1. This changed a
   check after it failed, so it was reviewed (below). The manual now states the limit.
5. **33 machines, claims.** The four relays of the last partition each failed one audit with `missing_response` and
   missed one claim: 592 receipts. The 27 s partition covered a whole 20 s window (158 to 178 s), which
   `docs/credit.md` names as a loss; with default epochs that is two days. They resumed within 5 s of the heal, and all
   their other claims were paid. The schedule was outside the promise. The check is unchanged, and the instructions now
   ask for 5-epoch windows. The run on 34 machines used them.
6. **33 machines and local 4, coverage.** Abandoned envelopes outnumbered the stale fragments, so the total proved
   nothing. By relay, the four partitioned ones went from 201 fragments to 4 within 9 s of the heal. The workload now
   builds a larger backlog and avoids rollovers in its last five epochs, and the local mode stops the fullest relays.
   The checks and the binary are the same in local 4 and 5.

## Review of the changed fault tests

A model that wrote none of them reviewed items 4 and 6, and the corrections of the [simulator's harness](simulator.md).

| Change | Finding | Action |
| --- | --- | --- |
| Item 4 | The exemption is right, but its limit is loose: it also sums reports of envelopes that completed later (76 for 39 remaining in local 4), and is pooled over all relays. With one stale fragment more than the limit, a run could pass after erasing just that one. | Coverage also requires ten stale fragments for each excused one. The records of local 3, 5 and 6 still pass. |
| Item 6 | Sound: the old workload could not make the erasure check fail, and earlier sends still span rollovers. But those expire before the deadline, so the erasure of a second seal is not tested. | The manual says so. The simulator checks it. |
| Restarting a relay | The full-disk case is right. But the change also accepted any store error of kind `Other`, without limit, so a relay that never started could go unnoticed. | Only the injected fsync error is accepted. |
| Recounting receipts | Sound: only verified, distinct receipts are added, and the claims that must be paid still come from the first scan. An older gap: a paid claim was skipped if its relay had no valid receipt at all. | That is now a violation. Hiding one relay's receipts failed 4 of 4 seeds. |

Seeds 0 to 999 pass the stricter simulator. It checks that an honest claim is paid, but not that it is paid in full; the
promise check does.

A second model review covered those three tightenings and the load generator's rule for second seals.

| Check | Finding | Action |
| --- | --- | --- |
| Ten stale fragments for each excused one | The bound holds if the stale count is right. But it included fragments that a wipe removed, and counted one twice under overlapping faults. | Both are excluded. |
| Restart only after the injected fsync error | Sound: the injected errors are finite, and any other error is a `node_failure`. | None. |
| A paid claim without a valid receipt | Sound. A key of which no relay has a receipt is not tallied, but its credit fails the check of each relay's total. It had no test. | A unit test. |
| The deadline of a second seal | The format's deadline starts at the delivery. That cannot apply to a seal that is saved later: in `delivers_once_a_message_that_was_sealed_in_two_epochs` it is made a day after the deadline, its sender cannot learn of the delivery, and only the recipient can sign its tombstone. But the exemption also covered seals that were saved before the delivery. | Those now have the format's deadline. |

The checker still cannot see a seal that was neither saved nor delivered. With fewer than k fragments it stays until it
expires, which the format would count as a late deletion. The recipient could sign its tombstone when it closes the epoch;
that was not built then. It now deletes a seal that it recognizes, which `check-gap` tests.

Six checks changed when the simulator's last failing seeds were traced.

| Check | Before | Now | Why |
| --- | --- | --- | --- |
| `late_deletion`, reused tokens | Only a saved envelope's first holders were checked after its sender's rollback | Every relay is checked, by envelope id | Stricter, and two special cases are gone |
| `late_deletion`, rolled-back recipients | Any delivery started the deadline | It does not if a rollback undid the message's last delivery and fewer than k indexes remain | Seed 5009: the rollback came 6 s after the delivery, before a tombstone had reached a relay, and disk losses left one fragment. Nobody has the tombstone, and the recipient rightly keeps the envelope as pending |
| `unrepaired`, small groups | n indexes, or n − 1 beside a lying member | At most one for each honest relay of the phase | Seeds 4814 and 5480: replacements joined other phases, which left five honest relays for 4-of-7. An operator may have only one index |
| `unrepaired`, lying members | One index was excused if any relay of the network lied | Only if a relay of the envelope's phase lies | Stricter |
| `unrepaired`, reused tokens | A token with k indexes had to be repaired | The envelope itself must have k | A forced seed had three indexes of one envelope and one of another, with k = 4 |
| `unsynchronized_save` | A receipt at any holder excused all holders | Only a relay that applied the envelope's tombstone is excused | Seed 6718: the recipient had erased the fragment before the save, and no first holder had a receipt. Stricter for the other holders |

## Open

Up to local 6, the median send took 20 to 40 ms in the first epoch, and 1.1 to 1.9 s after enough failovers, also on idle
machines. The 90th percentile was often 2.0 s, which suggested the random delay for overlapping operators: with 12 relays
of a parity and short epochs, most of them overlap. Since that delay is at most 250 ms, a run's median is about 0.1 s, and
the 90th percentile is often 0.3 s. Other code changed too, so the cause has not been isolated.

A local run at a507e69, after the last repair fix, saved and delivered 920 messages without a violation.

## Histories after the change to identities and streams

A model recorded four histories on real processes under faults, on builds that precede the last fixes: 4,623 requests, 2,793 messages and 319 faults.
The checker reported two messages as falsely `missing`. Their sender listed both as `expired` 5 s before that report, and sent both again by itself a second after it.
Each then arrived once. The checker predates automatic repeats of expired messages, and accepts a delivery after `missing` only after an explicit `resend`. It was not corrected.
