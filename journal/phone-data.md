# A phone's daily data

## Problem

`gullwing-bench bandwidth` reported 1.13 MB idle and 2.21 MB active, against 0.52 and 1.20 at 989ba4b. After its timers were corrected,
it did not finish in 25 minutes. Lists of 14, send redundancy, hints and cover were suspected.

## The benchmark was wrong

It lists 3,000 relays and starts only those that a client needs. Relays had since begun to probe their peers, and to them the rest of the
fleet was dead.

| Observation | Cause | Change |
| --- | --- | --- |
| A profile had mostly catch-up rounds, redials and failure detection | Each started relay contacted hundreds of peers that were not running | Its replication gets a genesis that is later than every epoch, so it has no group to catch up on |
| Sends of 15 to 32 kB, and statuses of 500 bytes | A guard found the relays that were not running silent, and reported them | A stand-in for every other relay acknowledges probes |
| By reading: a new middle could miss its first cell | It waited for the validator and for two handshakes | Those have no delay |
| By calculation: millions of idle ticks, and each relay verified each directory | Every timer ran for 24 hours | The timers jump to 35 s before each operation, and only guards get every version |

A run now takes about two minutes. With the product unchanged, seed 1 gave 0.541 and 1.289 MB, and 0.547 and 1.304 MB with 1% loss.
**So the suspected regression was 4 and 7%,** and within the targets.

## Changes to the product

The table has kB a day for seed 1. The phones had 1% loss. The first two changes were measured together, and are told apart by the kinds of their cells.

| Change | Idle | Active | Follower |
| --- | --- | --- | --- |
| Before | 547 | 1,304 | 2,062 |
| A guard that has served a directory in this epoch is asked for the changes since exactly that version | −36 | −30 | −364 |
| Onion layers that fit short responses, renewals and tokens | −9 | −42 | −193 |
| Other changes of the same period, chiefly the spare guard and the reminder packet of a send | −5 | +35 | |
| After | 497 | 1,267 | 1,505 |

A follower had repeated an average of eight minutes of changes with every renewal. The exact version is named only within one epoch,
in which a guard may recognize its client anyway. Skipping versions, which [was tried earlier](backlog.md), saved about as much and delayed messages.

The breakdown also showed a fault. If a send's spare guard answered first, the directory download started on its link, which the preferred
guard's greeting then closed. That link now stays open.

| What remains for seed 1 with 1% loss, kB | Idle | 62 messages each way |
| --- | --- | --- |
| Fragments, cover included, page summaries and responses to acknowledgements | 181 | 291 |
| Fetches and acknowledgements | 164 | 229 |
| Directory and status | 89 | 138 |
| Packet headers and retransmissions of polls | 63 | 79 |
| Puts and token requests | | 268 |
| Their responses | | 55 |
| Handshakes, packet headers, parity and repeats of sends | | 208 |

Seeds 1, 2 and 3 gave 0.497, 0.575 and 0.551 MB idle, and 1.267, 1.374 and 1.338 MB active, at 9163b7d. Cover is random, so some days will exceed
the targets. UDP and IPv4 headers would add 36 and 89 kB to seed 1.

## A follower's dials in an outage

A log of the dials showed four sources: the first failure of the sample, two guards in each round, the whole sample when a starved
poll is promoted every five minutes, and directory recoveries at two dials a minute.

The recoveries' budget was halved. Promotion was kept, although it dials as much, because it finds the one guard that a filter has left open
within five minutes. Three seeds then gave 6.0, 6.05 and 5.3 dials a minute in a silent outage of 20 minutes, and 5.1 to 5.2 in a refusing one.
Before, runs of seed 1 gave 5.8 to 7.0 and 6.0 to 6.15.
