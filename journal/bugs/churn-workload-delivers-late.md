# churn-workload-delivers-late

- Found by: a model developer, with `gullwing-bench run workloads/churn.toml`, alone on 32 cores. Each row is one run, and all 40,244 messages were saved.

| Commit | Drain | `lost` | Pending | `late_deletion` | Relay CPU | Machine's use at 140 s |
| --- | --- | --- | --- | --- | --- | --- |
| 5404910, with `--settle` | 20 s | 0 | 68 | 0 | 982 s | 77% |
| dc9caa6, with `--settle` | 20 s | 876 | 159 | 662 | 1,302 s | 96% |
| dc9caa6 | 70 s | 0 | 154 | 5 | 1,879 s | 94% |

- Symptom: The workload fails. The longer drain shows that the `lost` messages are late. The median from a poll to its delivery rose from 0.7 s to 5.8 s.
- Cause, from a log of every visit in a copy of the workload with 500 devices: At this churn nearly every address has k members that left within 5 minutes,
  so no poll is complete and no epoch closes. Three fixes then combined.
  1. Only a single visit's final responses count, so each poll asked every member of each old epoch again. Visits past the cutoff made about two thirds of 432,000 queries.
  2. Inactive members are asked too, and a visit waited 5 s for them. [Newer epochs waited](later-epoch-is-opened-before-move-notice.md) for that visit: a median of 4.9 s.
  3. A deferred visit to an old epoch took all its relays from the current epoch of the same phase, whose messages and deletions were then deferred.
- Fix: An address remembers its last queries. A routine visit repeats one within a minute only after the other responses show that it can become complete, or in
  the search for an envelope. For 5 minutes a repetition yields its relay to the other addresses. Newer epochs wait only for responses that can open an envelope.
  The evidence for a complete poll and for closing an epoch is unchanged.
- Cost: A routine poll can find a message up to a minute later, if repair has moved it unseen or an inactive holder answers again. It is incomplete meanwhile.
  A notice of a move that has fewer than k active holders, and whose holders are all late, is opened after newer envelopes, and reverts their effects.
  The client's record of an address has one more field. Queries and bytes stay above those of 0.2.0, which did not ask inactive members.
- Failed attempt: Postponing only the relays with a final response, with the shorter wait, left 33 of 2,062 messages late. The lower priority left 16. Both ran on a busy machine.
- Tests: The module `open_epochs`. Its first three tests fail without the fix, and the next two bound its cost.

| With `--settle`, three alternating runs, alone on 32 cores | 5404910 | 171b488 |
| --- | --- | --- |
| `lost` | 0, 0, 0 | 4, 0, 1 |
| `late_deletion` | 0, 0, 5 | 72, 0, 37 |
| Pending | 92, 144, 277 | 125, 221, 118 |
| Poll to delivered, p50, ms | 658, 644, 644 | 979, 951, 982 |
| Relay CPU, s | 986, 909, 945 | 1,073, 1,002, 1,024 |
| kB per device | 340, 343, 343 | 416, 407, 415 |

## The second fix

- Cause, from a log of every visit with 1,000 devices: Each round waits 5 s or more for silent members, and most polls have two. A deferred visit that was due after at most 2.3 s
  waited for both, and with it the messages that it finds and the deletions that it withholds. A new message also waited 5 s for any k silent members of an older epoch.
- Fix: A deferred visit starts at its own random time, also during the rounds, as under `follow`. A routine one waits for a running visit to its address instead of duplicating it.
- Cost: A poll with two rounds can make an address's deferred visit twice.
- Undone: Newer epochs waited only 2 s for fewer than n late members. A lost phone was then announced under the contact's name if the three remaining holders of the notice needed 2 to 5 s.
  `a_notice_whose_three_remaining_holders_are_slow_is_opened_before_a_later_epoch` shows it.
- Test: `silent_members_of_another_epoch_do_not_delay_a_deferred_fetch`.
- Still open: k silent members can be all the remaining holders of a notice, so newer epochs wait for them. `silent_members_of_an_old_epoch_do_not_delay_a_new_message` and `five_silent_members_of_an_old_epoch_do_not_delay_a_new_message` are expected to fail.

| With `--settle`, three alternating runs, alone on 32 cores | Every deferred visit on time (e447e29) | Also no second round for an address that stays incomplete |
| --- | --- | --- |
| `lost` | 24, 4, 338 | 6, 43, 1 |
| `late_deletion` | 0, 0, 126 | 1, 9, 0 |
| Relay CPU, s | 1,113, 1,125, 1,180 | 1,101, 1,150, 1,140 |
| kB per device | 455, 463, 431 | 459, 458, 454 |

The machine was over 90% busy at 140 s in all six runs, and its host withheld the most CPU time in the worst. Neither variant was kept: a routine poll now starts a visit
during its rounds only for withheld deletions.

| Without `--settle`, three alternating runs | That rule (699c5e5) | No routine visit during the rounds |
| --- | --- | --- |
| `lost` | 0, 0, 85 | 33, 1, 0 |
| `late_deletion` | 0, 0, 235 | 204, 0, 0 |
| Wait for the host's CPUs, s | 28, 1, 206 | 121, 2, 1 |
| kB per device | 419, 429, 403 | 408, 422, 415 |

| With `--settle`, three alternating runs, alone on 32 cores | 5404910 | 39259b9 |
| --- | --- | --- |
| `lost` | 0, 0, 0 | 1, 0, 0 |
| `late_deletion` | 0, 0, 0 | 5, 0, 0 |
| Relay CPU, s | 959, 965, 958 | 1,116, 1,063, 1,138 |

[The latest runs](../failing-relays.md#churn) count the fetches by cause.

## After hint recovery and shared rounds

The workload is still open. These runs use a copy with 36 relays, 1,200 devices and 36 messages a second, without `--settle`, on 8 cores of a busy machine. Each row is one run.
The generator lagged in all of them, so the times and violations say little, and only the counts are comparable.

| Build | Generator's lag, p99 | `lost`, `late_deletion` | Poll to delivered, p99 | Relay CPU | Fetches | Rounds |
| --- | --- | --- | --- | --- | --- | --- |
| 66b103de | 0.3 s | 0, 0 | 14.8 s | 274 s | not counted | not counted |
| With both changes, and others to polls and links | 1.2 s | 40, 5 | 43.8 s | 261 s | 292,000 | 151,000 |
| The same build again | 0.2 s | 2, 0 | 8.9 s | 275 s | 327,000 | 159,000 |
| The same, with the client's window for joint departures at 20 s | 0.3 s | 0, 0 | 9.2 s | 253 s | 306,000 | 173,000 |
| Slightly earlier than the second row, on a starved machine | 3.1 s | 244, 534 | no value | 237 s | 206,000 | 134,000 |

- Replication cannot halve the CPU time. Its task had 17% of the relays' samples at 66b103de, and it sends a fifth of the packets. Shared rounds probably gain little here, because
  nearly every group always has a silent member. No single function has over 7%.
- A poll makes 20 to 22 fetches, where one in the rollover makes 6. It also causes about 17 key agreements, and 12 to 17 cells that a relay refuses as unreachable. Those are the next things to count by cause.
- Wrong guess: that the fetches come from the 5-minute window for joint departures, which does not shrink with the calendar. A window of 20 s saves 6% at most. That change was not kept.
- The five late deletions of the second row are all five fragments of one message, so no holder had its tombstone. That fits [a later fix](poll-timeout-leaves-delivered-fragments.md). The `lost` messages were not traced.
