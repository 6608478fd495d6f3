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
