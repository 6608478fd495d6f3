# What a silent member costs its groups

## Problem

In the fleet, replication grew from 47,000 to 246,000 packets a second while 3% of the relays were down for 35 s. By calculation 37% of the groups then have a silent
member, and each of those ran about 25 rounds. Only 5 of a group's 14 members hold most of its fragments.

## Cause

`measure_outage` cuts one relay of 14 off, on simulated time, and counts each group's requests in the next 3 minutes.

1. A holder that has skipped a round has no current counts, so it took every silent member for a holder. It asked all nine empty candidates for a round.
2. The owner of a turn asked every holder for one too, whatever the digests said.
3. Each of those relays ran a round, checked the silent member every 7 s, and ran an exhaustive round after 24 s.
4. With a defect, every holder asked all nine candidates again, although a repair needs one.

## Changes

- If the digests of the members that answer sum to zero, nobody else is asked. The relay that found the silence still waits for the departure timeout, and then lists every range.
- Otherwise only as many candidates are asked as there are missing indexes, and n − k more. A retry asks all.
- The last check of a silent member is timed to end at the departure timeout.

| Requests per group, mean of 8 seeds; 125 without an outage | Before | The first two changes | All three |
| --- | --- | --- | --- |
| 20 s, the relay is not among the first five | 548 | 255 | 257 |
| 35 s | 674 | 389 | 347 |
| 60 s | 726 | 437 | 415 |
| 20 s, it is among them | 574 | 353 | 343 |
| 35 s | 1,593 | 1,409 | 1,511 |
| 60 s | 2,243 | 2,054 | 2,040 |
| Departure to repair in `measure_anti_entropy`, 10 seeds, s | 40 to 51 | 41 to 56 | 38 to 56 |
| The same in `measure_repair`, five departures, s | 65 to 79 | 65 to 79 | 61 to 81 |

The first two were not measured apart. After 35 s, half or more of a holder's requests are the probes of the repair itself, 50 for each envelope, which share packets.
In this network every pair of relays shares all groups, so every holder soon finds the silence by itself. Among 3,000 relays fewer do.

**The fleet did not confirm a gain.** Its next run had the changes, but another workload, and hosts that withheld 13% of the CPU time. Replication was about 105,000 packets a second
before the failures and 256,000 after 35 s of them. The window had 162,000 rounds against 187,000, but 8.8 million packets against 6.9, with twice the repairs.

## Cost

A member that forges its digest to conceal a loss now delays the candidates' timeouts by one departure timeout. With such a member, repairs took 58 to 70 s in five seeds, before the third change.

## What failed

- With only the first two changes, `repairs_within_two_minutes_after_the_latest_detection_and_a_takeover` failed with 4 of 100 values of `GULLWING_TEST_SEED`, against none before. The probable cause is that
  the many requests for rounds had cancelled each other's jitter. With the third change, none of 200 fails.
- `holders_that_retire_together_hand_over_to_three_spare_relays` fails with the same 15 of 100 values before and after the first two changes. [It did so earlier](anti-entropy-turns.md#what-failed), and its default seed passes.
  The cause is [a discarded round](bugs/periodic-round-discards-finished-hand-over.md).

## Not built

- An exhaustive scan at the first silence would trust no digest, but lists 12,000 envelopes for each restart of over 8 s.
- Every member, also an empty one, confirms the repair time with an exhaustive scan when the directory shows a departure. That is a calculated 650 packets per group.
- A requester and its three helpers each probe all 13 peers. The helpers must not take the requester's word.
