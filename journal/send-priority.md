# Sends on a host that is short of CPU time

## Problem

With half the relay cores that it needs, `recovery/return-from-shutdown.toml` had sends at a p99 of 14 s. In the fleet's rollover, relays waited 2.5 s for a core
per second of CPU time. A send passes seven processes, and each has the same share of a core as one that only forwards polls.

## Method

Two shortened workloads with 30 relays, two variants at a time on the halves of eight cores. Builds ran on the same machine and changed its speed by up to
half between pairs, so **only the two rows of one pair are comparable**. Each row is one run.

- *Return:* 26,000 devices, of which 9,000 return within 4 s while 350 messages a second are sent. All relays share one core.
- *Window:* 24,000 devices in a rollover window of 20 s with `--unshared-packets`. Relays and devices share three or four cores, and fill them.

| Pair | Variant | Send p50 / p99, ms | Poll to delivered p50 / p99, s |
| --- | --- | --- | --- |
| Return 1 | Unchanged | 549 / 2,059 | 2.4 / 20 |
| | Nice 10 for roles without sends | 495 / 1,561 | 19 / unfinished |
| Return 2 | Nice 10, and 16 polls per iteration at storage | 489 / 909 | 16 / unfinished |
| | 16 polls, a slice of 0.5 ms for roles with sends, and `SCHED_BATCH` for the others | 538 / 2,550 | 2.0 / 20 |
| Return 3 | Only the status by direction | 1,818 / 10,412 | 6.4 / 24 |
| | And nice 5, 32 polls and a shorter backoff | 511 / 2,779 | 9.8 / 32 |
| Return 4 | The status, 32 polls and the shorter backoff | 591 / 7,569 | 1.0 / 16 |
| | And nice 2 | 619 / 939 | 1.3 / 15 |
| Window 1 | Unchanged | 338 / 639 | 9 / unfinished |
| | Nice 10 | 296 / 605 | 11 / unfinished |
| Window 2 | 16 polls and a slice of 0.3 ms | 443 / 899 | 6.2 / unfinished |
| | And nice 3 | 354 / 660 | 4.7 / unfinished |
| Window 3 | Only the status by direction | 457 / 1,109 | 2.6 / 19 |
| | And nice 5, 32 polls and the shorter backoff | 311 / 623 | 1.9 / 6.0 |

The figures of *Return* are those of the burst's last 16 s. Unfinished means that the drain of 10 or 12 s ended first.

## Decision

- **Nice 3 for roles without sends.** The weight is what matters: every pair gained from it. A large value starves the polls, because the relays
  with sends then run after each packet and lose their batches. With nice 10 they made 3,950 commits in 5 s in place of 1,340, and filled the core alone.
- **32 polls per iteration at the current epoch's storage.** A put waits for about four iterations. This was not measured by itself. A storage relay of the fleet has about
  25 requests per iteration, so the limit applies only to a backlog.
- **A status reports the delay of the asking relay's direction.** A receive-class storage relay used to report its queue of polls to senders' guards, which then
  refused sends that would have bypassed it. A send-class one hid that queue from recipients' guards. A unit test shows both, and the gain was not measured.

The relays of one operator have one role, so the priority helps only on a host with several operators or other programs. The benchmark's machines are such hosts.

## Rejected

- **A short time slice** (`sched_setattr`), which needs no privilege. It gained nothing visible.
- **A severe refusal that backs off from 1 to 2 s, doubling,** in place of 10 to 18 s. The polls' p99 in *Return* stayed at 15 s or more, and a refused device
  caused 16 refusals in place of at most 13. The fleet's overload fed on refusals and redials, so the long backoff stays.

## Result

The whole of `return-from-shutdown.toml` at `--scale 0.33` with `--relay-core-count 1`, once each and side by side. The second row also has that day's changes to polls and to the load generator.

| Commit | Send p99 in the burst's three periods, s | Poll to delivered p50 / p99 in its last 16 s | Both p99 from 20 s after it |
| --- | --- | --- | --- |
| 6465691 | 2.7, 3.0, 2.1 | 2.4 / 21 s | 0.44 s, 0.85 s |
| 87c2b47 | 0.89, 1.0, 0.89 | 4.8 / 22 s | 0.44 s, 1.1 s |

## What stands in the way

The polls' target of 5 s is out of reach in *Return*. Its sends alone take about 2.5 ms each, or 0.9 of the core, unless they wait long enough to be batched.
