# Preference lists of 14, and sends during an outage

## Problem

With a third of the relays cut off, the p99 of `relay-outage.toml` was about 10 s. A list of 10 has fewer than five reachable
relays in 4 to 8% of cases, and those sends wait for the outage to end. A list with exactly five waited 22 s for its reserved spare.

## Results

One run each, on a shared machine with a load average of 30 to 70. The steps are cumulative.

| Step | Rollover send to saved p99 / p99.9, ms | Schedule lag p99, ms | Bytes per device |
| --- | --- | --- | --- |
| 989ba4b | 9,585 / 21,168 | 10 | 20,603 |
| The window, a reserve of 1.5 s, lists of 10 | 4,190 / 21,905 | 137 | 21,722 |
| Lists of 14, and failure hints between relays | 1,662 / 2,826 | 103 | 22,784 |

A fifth of the load, with 20 s of outage in a window of 47 s, separates the hints from the rest:

| Step | p99 / p99.9, ms | Schedule lag p99, ms |
| --- | --- | --- |
| Hints, lists of 10 | 6,200 / not recorded | 5 |
| Hints, lists of 14, substitutes ranked by the newest report | 1,288 / 2,279 | 6 |

A trace showed why the ranking mattered. A send on an open link ranked its list before the guard's new status arrived, and then
tried up to seven reported relays in turn, at 200 ms each. The slowest sends now are those of the first second, and those whose
first two guards are both cut off (1,180 ms).

## Cost of 14

A full poll asks 14 relays instead of 10, and a routine poll still asks three. By calculation a relay is in 1.4 times as many groups,
and a group has 91 pairs instead of 45. The relays' CPU time was 336 s and 351 s in the last two full runs, which also differ in other
changes, so the cost of anti-entropy by itself is not measured.

The length is part of the genesis, and so of the network id. New networks get 14. An existing one keeps its length, and with it
its placements and the eligibility of its receipts. Raising it from a future epoch by a vote is possible, and is not built.

## Rejected

**A substitute together with each put to a reported relay** (`experiments/immediate-substitutes.patch`) saves 200 ms when more relays
are reported than the client may skip. A false report then left fragments on 9 of 10 relays, which takes the candidates from repair.

**Believing a guard's report about the other guard** would avoid one that forwards nothing, but would let the spare take over the client.
The client believes a guard's report about itself, and the certified directory.
