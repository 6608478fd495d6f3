# The last checks of version 0.4.0

The tester is a model. It used release builds without LTO, on a 32-core machine that compilers kept at a load average of 100 to 290. So the counts and violations below mean something, and the latencies little.

| Check | Commit | Result |
| --- | --- | --- |
| Simulator seeds 0 to 1,669, and 20 more below 1,700 | f4fde224 | No violation |
| 1,300 seeds from 1,700 | 9e2cb23b | Three failed. 1826 and 2310 had `unsaved`: since a1634086, a relay without a datagram socket never registered. Both pass with eee304b1. 1940 had [late deletions](bugs/catch-up-skips-failed-acknowledgements.md), and passes with 32237f0f |
| The simulator's tests | abf14569 | Seed 11479 showed [a fault of repair](bugs/liar-disqualifies-honest-helper.md). All pass with 0df6d565 |
| All 179 reproduction scripts | f4fde224 | 159 hold. The others are [below](#reproduction-scripts) |
| The 34 scripts of `stress`, `placement`, `platform` and `peer-reports` | 9e2cb23b | All hold |
| `linkability --population P`, with the defaults and controls | 9e2cb23b | No violation in any of the 11 populations. See [below](#linkability) |
| All 20 of `workloads/faults`, with `--settle` | Just before d576d297, with its fix | No violation or missed claim. Claims failed only in the three workloads with dishonest ones |
| `churn.toml --scale 0.2 --settle`, seeds 4 and 9103 | f4fde224 | All 8,065 and 8,192 messages were delivered and deleted, without a violation or missed claim |
| Days of real length with a rollover, and either churn and outages of 32 s or slow relays, on 60 to 96 relays | f4fde224 to d576d297 | No violation in four runs, but their traces showed [undeleted fragments](bugs/poll-timeout-leaves-delivered-fragments.md) and [a missed message](bugs/second-close-poll-misses-hedged-message.md) |

`churn.toml` did not run at full size, which needs the whole machine. Its [`lost` messages](bugs/churn-workload-delivers-late.md) did not recur, so they remain untraced.

## Reproduction scripts

| Scripts that did not hold | Cause | Then |
| --- | --- | --- |
| `stress/concurrent-sends-stall-daemon` | [A regression](bugs/concurrent-sends-stall-daemon.md#the-same-symptom-after-the-new-identity) | Holds with ae482b7e |
| `ledger/consensus-port-refuses-ipv6`, `ledger/restart-ledger-reuses-directory-version` | Validators were not healthy 60 s after their start. The two scripts had started a minute apart, and ended within 0.1 s of each other while the disk was saturated. That fits [the wait for `syncfs`](bugs/validator-start-waits-for-syncfs.md), but their logs were not kept | Both hold in a second run |
| The 17 of [the earlier run](reproductions.md#scripts) that a redesign has outdated | Each ends as that entry explains, and the replacements that it names exist | Five hold on real processes with the one change that it gives |

Those five are the two about issuers, the two about restored senders, and `field/backlog-selects-wrong-reply-mailbox`. The three scripts that need the Python bindings, and the 38 that the earlier run had no time for, ran for the first time since the redesigns.

## Linkability

The [threat model](../docs/threat-model.md#measured-linkability) has the new figures, which are within 2 points of those at f3bbe42. Two are worth watching:

- With two mailboxes and routine polls, an address and its recipient were linked in 9.6% of the guesses, against 7.9% by chance. That is at the edge of the margin of 1.7 points. It was 9.1 against 8.0.
- A shared guard paired 43% of the pushed pairs with two mailboxes, against 6% by chance and with a margin of 16 points. It was 36%.

In `shared-guard --seed-count 12 --population following`, a receive guard paired 79% (± 12) with cover and 94% without, where it had paired 75% and 91%. No pair shared a send guard.
It rated a real burst above cover with probability 0.53. With `--seed-count 18` and polling clients, it paired 37% (± 11) and 81%, where it had paired 48% and 84%.

**In that run 7% of the pairs shared a send guard, where none had, and it paired 29% (± 15) of them, against 6% by chance.** In four networks at 0df6d565, 45 of 400 clients had reached a guard of
the other half. The 40 that were examined did so once, within 20 minutes of their return from the long outage, and sent no circuit's cell.

- A fragment with an issuer key that the old directory lacked started `compare_directories`, which asks both halves, even if the poll had just installed a directory with that key.
  That told those two guards that the poll had found a real message. A poll now compares only if the installed directory lacks the key too.
  `a_poll_dials_no_send_guard_if_the_receive_guard_supplies_the_issuer_key` dialed two send guards before the fix and dials none after it.
  In `shared-guard --seed-count 2`, 4 of 100 pairs shared a send guard before the fix and none after it. The run with 18 seeds was not repeated, and the connections were not counted again.
- A receive guard that withholds the directory with the key still causes the comparison, without which it could hide the message. So does a storage relay that serves a fragment with an invented key id.
- The 29% is probably the measure's bias. A guess counts only if the partner is present, and the partner is then one of the guard's few single visitors.

## Missed claims were the benchmark's

The last complete fleet run missed 18 claims. Its settle stage had epochs of 2 s at every size, so the claim window lasted about 4 s, and validators need 5 s for 3,000 claims that are submitted at once.
From the first claim window an epoch now lasts 10 ms per relay, if that is over 2 s. That loosens the timing of runs with over 200 relays, and adds about a minute to the fleet's.

## Two unreliable tests

- `a_version_1_move_of_a_thief_is_a_conflict_in_either_order` drew two message seeds from one random byte each, so they were equal in 1 of 256 tries. They are now the notices' indexes.
- `the_treasury_gains_from_every_sample_however_much_escrow_is_unused` had already been fixed by ad4ad2fa. It passed 150 of 150 runs. It can still fail if its leaves fall 6, 5, 5, 5 and no seed rounds the 6 up: by calculation once in 60,000 runs.

## The frozen code

Two small fixes followed the freeze at a33364ff: 0df6d565 to repair, and ac01a312 to the comparison of directories. Only `.ci/run`, which passed, and the promise check ran after the second.

| Check | Commit | Result |
| --- | --- | --- |
| All 179 reproduction scripts and five adapted ones | a33364ff | 167 hold. The other 17 are the outdated ones |
| `tools/promise-check`: `local`, `local-rollback` and two seeds of `local-teams` | a33364ff | No violation in 9,836 operations and 869 faults. The team records also pass the stricter rules |
| The same, with two other seeds | ac01a312 | No violation in 12,474 operations and 1,008 faults |
| Simulator seeds 0 to 9,999 | 0df6d565 | **Six fail** |
| The 20 of `workloads/faults`, `smoke`, `rollover-clocks` and `validator-replacement`, with `--settle` | 0df6d565 | **`mixed.toml` had one late deletion.** The others had no violation |
| `workloads/recovery`, `workloads/day`, `churn`, `field`, `relay-outage`, `capacity` beside rnostr, a phone's day | Not run | |

- Seeds 4503 and 7496 have `unrepaired`: every member holds a fragment, and two have the same index. That is the known limit of repair. Seed 9442 has the same pattern, and 6869 probably the same cause. All but 9442 also fail at f4fde224.
- **Seeds 5013 (`unsaved`) and 6372 (`unrepaired`) are new.** Their replacement relays have no UDP, so they fail the probe before the bond and never register, where they used to work over TCP. Both unsaved messages were delivered.
  The simulator does not set `datagram_links = false`, as an operator must. I did not change it to hide the failures.
- In `mixed.toml`, relay 17 was partitioned from 12 to 17 s, and at 40 s still had a fragment that was delivered at 17.4 s. The cause is not known, and may be new. Eight more runs each of f4fde224 and 0df6d565, without `--settle`, had no violation.
  Of six runs each on starved cores, three of each build had `lost`, and one of 0df6d565 also ten late deletions.

## Against the baseline

e680037 and 7ca1a2be ran `rollover.toml`, `steady.toml` and `smoke.toml` side by side, alternately and three times. **That was a mistake of method:** together they overloaded the baseline, whose generator lagged by 5 to 11 s.

| Medians | e680037 | 7ca1a2be |
| --- | --- | --- |
| Runs with `lost` | 2 of 3 | 0 |
| `rollover`: the window's sends, p50 | 9.1 s | 264 ms |
| `rollover`: relay and device CPU, s | 818 and 939 | 257 and 288 |
| `steady`: messages saved, of 119,777 | 55,343 | All |
| `steady`: poll to delivered, p50 and p99 | 267 ms and 26 s | 433 and 955 ms |

A timeout ended `capacity` in all three runs of the baseline, so it was not compared.
