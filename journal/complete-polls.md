# When a poll has seen everything

## Problem

At 989ba4b a routine poll or subscription asked only the top of the preference list. A message that was saved while the first five
relays restarted stayed unseen for hours. A full poll counted only active relays, so it was complete and empty with all five holders
listed as inactive.

## Finding a displaced message

| Option | Result |
| --- | --- |
| Always ask enough of the list | Not built: 8 fetches of a list of 10, or 12 of 14, in place of 3 |
| A flag per group, from the fragment counts of anti-entropy | Not built: a group has 12,000 envelopes, so some hedge would nearly always set it |
| Hints for 256 buckets of addresses | Not built: a neighbour in the bucket could watch a mailbox's arrivals |
| Widen only after a relay's restart | Misses partitions, pauses and overload |
| Holders outside the first n hint each of the first n, per mailbox | Chosen. Its age fits 2 spare bytes of the response |

Treating a relay's start as a hint for all mailboxes avoids storing hints and detecting restarts. By calculation it costs 3.6 full
polls a day at 5% hourly churn.

## Completeness

Counting every inactive candidate is sound, but with 5% permanent hourly churn nearly every poll would be incomplete. Only
departures within 5 minutes of each other count, four times the measured repair time. That is unsound if repair is blocked.

A retirement flag in the directory was rejected: the ledger records a retirement before the hand-over, and also for a dead relay.

## What failed

The simulator's `false_complete` check found three more cases after the first fix. The first cause was inferred by reading the code.

| Case | Change |
| --- | --- |
| Departures were judged by a newer directory than the visits had used | They are part of each plan |
| The client and its guards were 15 epochs ahead, and skipped a live address | The certified time is checked too |
| The queue that orders a follower's backlog withheld events past the end of a concurrent poll | A complete poll releases them |

A promise check found a false `missing`: a send that is pending across a rollover leaves an incomplete seal in a closed epoch, and
is then delivered from the next. Such an envelope now stays pending until it expires.

## False alarms under ordinary churn

At a67b550, any k departures within 5 minutes made polls incomplete until the address expired, even after a confirmed repair. Relays never
confirmed after three overlapping departures. And an epoch closed only with final responses from all but k − 1 members, departed ones included.
A model of those rules predicted 19% incomplete full polls. `gullwing-bench completeness` measures it on the product's code, with 48 relays and 8 devices:

| Week | Incomplete full polls, before | After | Routine polls of a closed epoch, before | After |
| --- | --- | --- | --- | --- |
| Seed 1 | 0 of 941 | 0 of 946 | 816 of 1,765 | 0 of 1,778 |
| Seed 2 | 0 of 860 | 0 of 866 | 879 of 1,812 | 0 of 1,826 |
| Seed 1, `--compression 4` | 727 of 780 | 0 of 944 | 0 of 1,442, since few polls were complete | 0 of 1,776 |
| Seeds 2 and 3, `--compression 4` | not run to the end | 0 of 1,729 | | 0 of 3,558 |

The two uncompressed weeks did not show the predicted 19%. By calculation such a network has under one joint departure a week, which then affects
nearly every poll for days, so two weeks cannot estimate the rate. Compression keeps the timers, and so makes them 16 times as frequent.
The changes were measured only together, and before clients changed to the new identities.

| Option | Result |
| --- | --- |
| Only accept confirmed repairs at the client | By calculation 2.5% stay incomplete, because relays stop confirming |
| Let the client tolerate n − 1 unconfirmed departures | Not built: it gives up the tolerance for n − k liars, and a confirmation takes only minutes |
| Let relays confirm whenever fewer than n are absent | Not built: it confirms beside a saved envelope that has fallen below k indexes |
| **Confirm unless an envelope has n − a to n − 1 indexes, with a members absent** | Chosen. The client keeps its bound of k |

- **A lost disk** counts as absent until its relay's repair time passes the start of its process. A flag for the whole epoch would accumulate, and
  stop a group after five losses in a week. No stored format changes.
- **An abandoned seal** would block a group after three joint departures, so a holder disregards those that its last confirming scan saw. At first every
  member did. A test showed that members without fragments run no rounds, and so missed the sender's later attempt.
- **An exhaustive scan** skipped ranges in which fewer than k members had anything, which is exactly what a stranded envelope looks like. It now lists them.
- **Closing** needs one final listing with a directory from after the cutoff. The epoch opens again if k members that were inactive return, so a
  false confirmation loses no message that still exists.
- **n joint departures** stay beyond any confirmation, because relays behind a partition accept puts for a week. A separate model of a large network
  gives 0.29% incomplete polls from that rule. No week above met it.

### A wrong guess: that the stranding reports were replaced

They were deleted, on the guess that they covered only lost disks and more than n − k liars. A model reviewer showed otherwise. If repair is blocked and **one**
member falsely lists the missing index during the first departure, that departure is confirmed. The envelope later falls to two indexes with too few
members absent, passes for an abandoned seal, and all five departures are confirmed. `receive` then exits with 0 once no holder is left.
The reports had covered that case.

The cause was the bound of n − a indexes, which takes every earlier listing for true. Only the chosen option was built:

| Option | Result |
| --- | --- |
| Remember each envelope that a scan saw with k indexes | New and restarted members have no such memory, and two of them confirm for the group |
| Audit each listing before a confirmation | A repair's cost for every envelope, and a holder can pass an audit and then discard its fragment |
| Always allow for one false listing | Sound. But a new abandoned seal with two indexes then stops a group for good if two departures overlap, which about 2.5% do by calculation |
| **Allow for one once an unconfirmed departure is 5 minutes old, or a disk is lost** | Chosen. It needs no state and no message. A second liar needs no allowance, since two can report any repair time |

With that sequence, 10 members confirmed each of the last three departures. Now none does, also if all restart in between.
The cost: n − 1 departures that stay unconfirmed for 5 minutes stop a group's confirmations, where it took n.
What remains is one false listing, followed by n − k departures within 5 minutes. The envelope is then unrecoverable, as the fault model
allows, and polls show it as pending only until its last honest holder leaves.

### A second wrong guess: that this allowance caused 33 incomplete polls

After that change, `--compression 4 --seed 2` had 33 incomplete full polls of 865, where it had had none. The guess was that four departures had stayed
unconfirmed for 5 minutes. A log of every confirming scan refutes it: the allowance never applied, and the relays confirmed each departure
at once. Sequences of four or six departures, 50 to 190 s apart, are confirmed too (15 gaps, 3 choices of members and 4 seeds on one group).

Five relays of one phase left within 246 s, by chance. The next epoch of that phase opened 9,400 s later, and every poll of the two devices whose placement
had all five was incomplete from then on. That is the client's rule on n joint departures. Departure times follow from the seed, but the ledger assigns
the phases, so the earlier build probably had those five in different phases. Such an event is 256 times as likely per departure at this compression.

The uncompressed weeks were repeated at 66b103de, with the allowance: 0 of 946 and 0 of 866 full polls were incomplete, and none was falsely complete.

| Option | Result |
| --- | --- |
| A window of 2 minutes in place of 5 | 39 times rarer by calculation. But a relay's directory may lag by four versions, so five relays that left 4 minutes apart can all still accept puts |
| Relays with a stale directory refuse puts unless most members answer | Ends the doubt about later epochs. But people behind a partition could no longer write to each other |
| The sender reports `pending` in that situation | Keeps that delivery, and would be sound. Not built: it must probe the whole list, and pays again in each epoch |
| Require that a middle has left too, since a partitioned sender needs one | Among 3,000 relays one always has |
| **Keep the rule** | Chosen. The client sees exactly what it sees when a partitioned sender has saved a message, so exit code 3 is true |

## The holder whose page is late

A poll ended once an envelope was open, and anti-entropy then erased a late holder's fragment unpaid.

| Option | Result |
| --- | --- |
| Send it a receipt without its page | Not built: it pays a relay that has discarded its shard and stalls |
| Pay it in the next poll | Its fragment is erased within a minute |
| Wait 2 s or 1 s from the end of the search, or 2 s from its fetch | A routine poll with a silent holder took 3.3 s, 2.525 s and 2.55 s, against the tested 2.5 s |
| **Wait 1.8 s from its fetch** | Chosen to fit that limit. A page that is 1.5 s late is paid, where 0.6 s was not |

A later page stays unpaid, because a client cannot tell it from silence. Delivery does not wait, and cover is treated alike.

## Simulator seed 1713

The first guess was that a lying member supplied the third honest index. The trace shows the sender's retry, at about 314 s, before a check at 330 s.
A correction that postponed only saved envelopes therefore still failed. The check now postpones any stored envelope with fewer than k honest indexes.
