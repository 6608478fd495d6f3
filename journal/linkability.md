# What one operator can link

## Problem

No load test sees P6 break. `gullwing-bench linkability` records each operator's view in the simulator and guesses from
it. Equal bytes linked nothing from the first run. Timing did: at the first poll after a rollover, yesterday's storage
relay can be today's guard, and after a longer gap one relay can store two of the addresses that a poll visits.

## Two phases, and a client that skips relays

Commit 987f74e is the last with this design. `operator-phases.md` describes its replacement.

Success against chance in percent, by coincidence of events: 60 relays, polling clients, passive operators. The number of
clients sets the chance level, so compare rows of equal size.

| Client behaviour | Clients × seeds | (a) two addresses | (b) address and recipient | (b) address and sender |
| --- | --- | --- | --- | --- |
| Overlapping relays ranked last, no delay | 100 × 1 | 8.2 / 1.4 | 57.1 / 14.6 | 23.8 / 14.0 |
| The same, delayed by up to 2 s (the starting design) | 100 × 1 | 7.9 / 1.4 | 53.3 / 14.6 | 22.3 / 14.0 |
| Skipped unless delivery needs them | 100 × 1 | 2.0 / 1.4 | 21.7 / 14.1 | 19.5 / 14.4 |
| Own guards skipped at all times | 200 × 1 | 1.4 / 0.8 | 13.7 / 7.7 | never seen together |
| The same, with tombstones from peers hidden from the operator | 200 × 1 | 1.4 / 0.8 | 7.7 / 7.4 | never seen together |
| An unfinished past epoch picks its relays first | 200 × 1 | 1.1 / 0.8 | 15.0 / 7.7 | 1 trial |
| The same | 100 × 2 | 2.4 / 1.5 | 21.5 / 14.9 | never seen together |
| Epochs that share operators in separate polls; delay 250 ms | 100 × 2 | 1.4 / 1.5 | 21.3 / 15.0 | 4 trials |

- The delay is nearly worthless among polls that are minutes apart. It put `poll_to_delivered` at a p99 of 1,645 to
  1,909 ms, against 1,207 ms at 250 ms. It may matter more at a guard with thousands of clients, which was not simulated.
- The wrong guess was that skipping single relays would be enough for (a). Listing the correct guesses showed that all
  the excess paired the epoch before a long outage with the one after it: a poll that finds a fragment needs relays that
  the other epoch has already taken. Only separate polls removed it.
- Postponing an epoch risks its messages if the device does not poll again, so an epoch with less than half of its
  retention left is never postponed.
- One run of the last row, before that guard, gave 18.7 / 15.0 for (b), inside the interval. That was luck. The other
  runs all show the excess.
- The price of skipping: `poll_to_delivered` p99 rose from 958 to 1,207 ms, a skipped holder earns nothing, and on 60
  relays a routine poll missed 0, 5 and 43 of 200 messages with 0, 1 and 2 lying holders until the next full poll.

## Why skipping was not enough

(b) stayed above chance. A skipped guard that holds a fragment still gets the tombstone from its peers within a minute,
and sees which of its clients polled in that minute. The fifth row isolates this.

`shared-guard.md` covers (c).

## Mistakes in the harness

- The first score for (c) used the seconds-wide kernel of the other goals, and failed its own control (2.8 against 1.1).
  Replies follow at the scale of the poll interval.
- One correct guess in one trial counted as above chance. The normal approximation now needs 20 trials.
- The separation of epochs first ignored `avoids_overlaps`, so the control for (a) failed. The control's test caught it.
- Two-hour epochs spent most of the run on idle relays. 300 relays took 43 minutes and 5 GB; 600 were stopped after 30
  minutes at 10 GB.

## Regressions from resumption and missing-message reports

| Finding | Cause | Change |
| --- | --- | --- |
| After a follower's absence, storage linked 20% of its addresses, against 1.2% by chance | The poll that checks for missing messages was its first routine poll. It counted as rare, so all deferred visits ran at once | A follower's polls never count as rare |
| At 24 relays, a middle paired 7.4% of circuits, against 2.1% by chance and 2.8% before resumption | On a resumed link a page waits one more round trip, so fetches timed out without a fault. The retry took the middle of another address, because addresses that sent nothing had reserved the rest | The timeout includes that round trip, and a middle that is only reserved is preferred to one in use |

## Figures at 5660489

| Clients and operators | Two addresses of a mailbox | Address and its recipient | Address and its sender |
| --- | --- | --- | --- |
| Routine polls, with common outages of 0.4 and 1.6 epochs | 1.5 / 1.5 (0.7) | 10.5 / 9.9 (3.0) | 10.3 / 10.0 (5.2) |
| The same; a fifth of the operators delay and drop cells | 1.3 / 1.5 (1.1) | 7.8 / 7.6 (5.9) | 5.9 / 7.7 (7.6) |
| Routine polls, each client with its own offline periods | 1.5 / 1.5 (0.8) | 10.6 / 10.1 (3.0) | 11.7 / 10.1 (5.2) |
| Pushes, with common outages | 1.3 / 1.4 (0.6) | 7.4 / 6.9 (2.1) | 7.9 / 6.9 (4.1) |
| The same, with delays and drops | 1.3 / 1.4 (0.9) | 6.0 / 5.9 (3.9) | 5.7 / 6.0 (6.1) |
| Full polls, with common outages | 1.3 / 1.4 (0.8) | 10.2 / 10.0 (3.0) | 9.2 / 10.2 (5.0) |
| Routine polls after an absence of six epochs | 1.0 / 1.5 (0.7) | 11.9 / 10.2 (3.9) | 9.4 / 10.3 (5.1) |
| The same, with delays and drops | 0.4 / 1.5 (1.0) | 6.5 / 7.7 (5.2) | 9.6 / 7.8 (11.0) |
| Pushes after that absence | 1.1 / 1.4 (0.8) | 7.3 / 7.1 (2.6) | 7.4 / 6.6 (4.4) |
| Full polls after that absence | 1.2 / 1.4 (0.8) | 10.3 / 10.2 (3.2) | 10.2 / 10.3 (5.3) |
| Two mailboxes each, routine polls, with common outages | 1.1 / 1.1 (0.5) | 11.4 / 10.2 (2.3) | 10.2 / 10.0 (4.3) |
| The same, with pushes | 1.1 / 1.1 (0.6) | 6.7 / 7.0 (1.7) | 6.5 / 6.8 (3.0) |
| Control: each epoch is polled through the guards of its own day | 1.4 / 1.5 (0.9) | **33.8** / 10.1 (3.8) | 16.0 / 10.0 (6.0) |
| The same, after the absence and all at once | **86.7** / 1.5 (1.4) | **52.5** / 10.3 (3.8) | 13.1 / 10.4 (5.8) |
| Control: an operator has half of the relays, in all classes | **96.2** / 1.0 (1.6) | **62.3** / 1.0 (2.6) | **50.8** / 1.0 (2.1) |
| The same, guessing by equal bytes | **66.2** / 1.0 (6.3) | **62.1** / 1.0 (6.2) | **33.7** / 1.0 (5.5) |
| Control: requests carry a client identifier, guessing by equal bytes | **100.0** / 1.5 (0.5) | no link | no link |

| Clients and operators | Storage pairs two mailboxes | A middle pairs two receive circuits |
| --- | --- | --- |
| Two mailboxes each, routine polls | 0.6 / 1.0 (0.4) | 0.0 / 1.6 (0.7) |
| Two mailboxes each, pushes | 0.5 / 1.0 (0.3) | 0.0 / 1.6 (0.8) |
| One mailbox, routine polls after the absence | none | 0.2 / 2.2 (2.3) |
| The same, with delays and drops | none | 3.0 / 1.3 (3.2) |
| Control: two mailboxes, polled together at all their relays | **96.3** / 1.0 (1.0) | **23.8** / 2.9 (8.0) |

## The run at 2156ce4

| Clients and operators | Two addresses of a mailbox | Address and its recipient | Address and its sender |
| --- | --- | --- | --- |
| Routine polls, with common outages of 0.4 and 1.6 epochs | 1.2 / 1.2 (0.8) | 7.4 / 6.9 (1.8) | 5.4 / 6.9 (3.5) |
| The same; a fifth of the operators delay and drop cells | 1.1 / 1.2 (0.9) | 6.8 / 6.2 (4.1) | 7.6 / 6.3 (7.2) |
| Routine polls, each client with its own offline periods | 1.2 / 1.2 (0.8) | 8.3 / 7.4 (1.9) | 8.3 / 7.5 (3.9) |
| Pushes, with common outages | 1.2 / 1.2 (0.6) | 6.5 / 6.8 (1.7) | 7.8 / 7.1 (3.9) |
| The same, with delays and drops | 1.1 / 1.2 (0.8) | 7.5 / 6.0 (4.5) | 4.4 / 6.1 (6.5) |
| Full polls, with common outages | 1.1 / 1.1 (0.9) | 6.8 / 7.0 (1.8) | 7.4 / 7.0 (3.6) |
| Routine polls after an absence of six epochs | 1.4 / 1.2 (0.8) | 9.9 / 7.7 (2.6) | 7.7 / 7.9 (4.6) |
| The same, with delays and drops | 0.6 / 1.2 (0.7) | 7.9 / 7.1 (5.7) | 4.8 / 7.6 (8.0) |
| Pushes after that absence | 1.1 / 1.2 (0.7) | 8.1 / 6.9 (2.1) | 7.2 / 7.1 (3.8) |
| Full polls after that absence | 0.9 / 1.1 (0.7) | 8.8 / 8.0 (2.4) | 8.1 / 8.1 (4.8) |
| Two mailboxes each, routine polls, with common outages | 1.0 / 1.0 (0.5) | 7.2 / 6.1 (1.4) | 6.3 / 5.8 (2.7) |
| The same, with pushes | 1.0 / 1.0 (0.6) | 5.2 / 5.0 (1.2) | 5.8 / 5.2 (2.2) |
| Control: each epoch is polled through the guards of its own day | 1.1 / 1.2 (0.9) | **21.8** / 7.1 (2.1) | 8.9 / 7.0 (3.6) |
| The same, after the absence and all at once | **86.8** / 1.2 (1.0) | **41.9** / 8.1 (3.2) | 11.3 / 8.2 (5.1) |
| Control: an operator has half of the relays, in all classes | **95.5** / 1.0 (1.5) | **62.7** / 1.0 (2.9) | **59.6** / 1.0 (3.4) |
| The same, guessing by equal bytes | **69.1** / 1.0 (6.5) | **67.2** / 1.0 (6.2) | **30.5** / 1.0 (5.8) |
| Control: requests carry a client identifier, guessing by equal bytes | **100.0** / 1.2 (0.3) | no link | no link |

Guesses from the times of first and last events, or from the ends of long silences, are also at chance outside the controls.

The run does not fail when a shared guard pairs two correspondents, which is a known limit. With two mailboxes each, such a guard was right
for 35% of the pushed pairs and 16% of the polling ones, against 6% by chance.

Two further guesses concern one client's addresses of the same moment:

| Clients and operators | Storage pairs two mailboxes | A middle pairs two receive circuits |
| --- | --- | --- |
| Two mailboxes each, routine polls | 0.3 / 0.7 (0.3) | 0.0 / 1.7 (0.8) |
| Two mailboxes each, pushes | 0.5 / 0.7 (0.2) | 0.0 / 1.5 (0.7) |
| One mailbox, routine polls after the absence | none | 0.9 / 2.2 (2.2) |
| The same, with delays and drops | none | 3.4 / 1.3 (4.1) |
| Control: two mailboxes, polled together at all their relays | **95.3** / 0.7 (1.1) | **27.7** / 2.9 (8.7) |
