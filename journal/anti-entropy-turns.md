# Who runs a group's periodic round

## Problem

Every holder asked all 13 other members of each group for a summary every minute. Hedged puts give nearly every member a fragment, and a fleet stores
8,192 groups in each of eight epochs. That is about 440,000 messages a second, few of which share a packet among 3,000 relays. The target was 100,000, with
repair and deletion no slower.

## Options

Only the last was built. The other figures are calculated for the fleet, and include 34,000 a second for audits.

| Option | Thousand messages/s | Why not |
| --- | --- | --- |
| A round every eighth minute in old epochs | 140 | A departure or a missed deletion waits that long |
| One request per peer for all shared groups | 130 | Each relay has 1,000 peers, and the work per group stays |
| Rounds only while a digest changes | 170 or more | The current epoch always changes, and each late deletion starts 14 rounds |
| Each member asks one peer a minute, with a full round every 32 | 87 | If all holders are displaced, the chosen peers may lack the tombstone for half an hour |
| Any member's round suppresses the others' | 76 | One liar can suppress every round |
| **The first n take turns by the calendar, and the others skip while a turn reaches them** | 73 to 93, measured | Chosen. Every failure of the scheme falls back to the old behaviour |

## Measurements

`measure_anti_entropy`: 14 relays, 12 groups, simulated time, every member with a fragment. Times are for the slowest group, with ten seeds.

| | Before | Turns at each relay's own tick | Turns at fixed times |
| --- | --- | --- | --- |
| Messages per group and minute, without changes | 397 | 61 | 66 |
| With a put and a deletion every 30 s | 486 | 83 | 85 |
| Departure to repair, mean and range, s | 36, 31–39 | 39, 34–51 | 38, 35–43 |
| Deletion at holders that missed it, s | 50–59 | 48–92 | 46–58 |
| The same after a partition of 20 s | 13–39 | | 6–57 |
| The same after 300 s | 26–61 | | 26–61 |

The middle column had another scenario for deletions, in which the old code also took 50 to 59 s. Audits are random, and explain its lower counts. They are now 40% of the
messages. Repair is 2.5 s slower here, because the first request to the departed relay comes later. In the fleet a relay is asked about five times a second, so that should vanish. It was not measured.

## What failed

- **Turns at the relay's own tick** were up to two intervals apart. They now start at one of four calendar times, by group.
- Most tests have one group, in which nothing is skipped. Running all of them with that threshold at zero found three faults:
  1. A holder of an abandoned seal skipped the rounds in which it would have seen the sender complete it, and later confirmed three departures falsely.
  2. A relay judged a departed member empty by counts from before its skipped rounds. It then trusted a liar's digest, and the repair was minutes late.
  3. Turns and their requests added 18% to the rounds of a group in which nobody could skip. A summary now says who relies on turns.
- That run also failed `holders_that_retire_together_hand_over_to_three_spare_relays`, with 2 of 20 seeds. The old code fails 1 of 20, the seed 4. With that seed the three
  spares get three indexes at once, and the third retiring relay exits within 120 s where the test allows 90. No fragment is lost, and the test is unchanged.
- With that threshold at zero and the fixes, simulator seeds 0 to 149 have no violation.
- The new flag put a summary 1 byte over a tested limit. Its two empty lists now take 2 bytes in place of 8.

## Cost

The exhaustive scan of one round in 512 happens a tenth as often per group. A member's lie during its own turn delays a deletion by a minute.
