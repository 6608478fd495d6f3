# Placement

## Problem

A client, a storage relay and a validator must agree on who stores a mailbox, who stored it while puts were open, and who
may be paid for it 16 epochs later. They hold different directory versions, and the list changes about 150 times an hour.

## Options rejected on paper

These figures come from throwaway simulations and a microbenchmark, before any of this code existed.

| Option | Why not |
| --- | --- |
| Any relay as guard or middle, except the mailbox's candidates | The exclusion leaks: a guard that drops circuits found the group after 9 circuits on 24 relays. |
| One pool for all epochs, with random delays | Two lists of 10 in 3,000 overlap 3.3% of the time, and three reconnections then isolate the pair. |
| SHA-256 or SipHash scores | 181 and 39 µs for 3,000 relays, against 4.2 µs for batched AES. |

## History in the directory

Keeping old versions would need 1,440 a day. Instead each relay's entry has the times at which it became active and
inactive. One pass in rank order fills the list for every instant of the window, and stops when no vacancy is left. The same
timestamps let a guard compute an update for any `since` from its current version alone.

The first plan was a short history for clients and a long one inside the ledger. A relay would then need a second certified
format to learn whether a receipt is safe to claim, and one wrong guess fails the whole claim. So there is one history, which
covers every unsettled key. The price is size: 1.24 MB against 0.47 MB without history, at 3,000 relays and 5% departures an
hour. Updates are not affected (43 kB a day). Delta-encoded timestamps would about halve the history; that was not built.

## A counterexample to "on the list while puts were open"

Partition five relays and a sender before a rollover. The ledger deactivates the relays, so they are never on the new epoch's
list. With their stale directory they still accept the puts, and the send is `saved`. The recipient gets final answers from
every candidate, closes the epoch, and loses the message.

So a recently deactivated relay that ranks high enough is a candidate too. "Recently" is the token lifetime, after which a
partitioned sender cannot send. Counting every relay that ever left would keep epochs open until expiry. With returning
churn, a group has 12.4 candidates and 13.4 members on average.

## Speed

Release build, 3,000 relays, 8,192 groups, a loaded machine, one run for each of three epochs:

| Operation | Time |
| --- | --- |
| One placement, with its history | 12 to 23 µs |
| The same from the cache, which versions share while no relay changes | 0.12 to 0.14 µs |
| A relay's groups, by computing every placement | 100 to 190 ms |
| A relay's groups, with the filter below | 7 to 10 ms |

Stopping at ten better relays that were always active does not work, because at fleet churn almost none is active for eight
days. The filter cuts the window into 64 parts and counts better relays per part with bit operations.

A profile of the durability simulation showed the history pass allocating for each relay that had left for good. Skipping a
relay that is inactive in every vacancy took a placement from 42–47 µs to 22–24 µs with 91% of the relays gone. The two
versions ran one after the other on a loaded machine.

## Flapping

Every activity change is in every phone's directory. One bonded relay that flaps each minute would add 35,000 changes, or
280 kB. A relay with 128 changes now waits an eighth of an epoch to return, which bounds it near 400.
