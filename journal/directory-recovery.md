# Recovering the directory when the guards have left

## Problem

Only guards served a client the directory. With 15 of 360 known relays running, as after 64 hours of churn, 13 of 24 clients
could not receive. A sample grows by fewer than 20 relays a day, by design, so waiting did not help.

## Options

| Option | Result |
| --- | --- |
| Grow the samples faster | Rejected: whoever blocks a client could then choose its guards |
| Mirrors only | Fails while the validators are down or blocked, although a known relay is alive |
| Recover only if the directory is old | Rejected: a wrong clock hides the age, and a fresh directory is useless after a mass change of addresses |
| Dial every relay after each failure | An offline phone would make 3,000 dials per poll |
| **Dial relays and mirrors within a budget that grows with time** | Chosen |

The directory is certified, so its source needs no trust and does not become a guard. Four relays precede the mirrors, so that
a client with merely slow guards does not reach the few validators. Dials start 500 ms apart and speed up to 50 a second. A source that stalls
delays the next by 10 s, and two by 80 s, which also keeps a slow link from carrying many downloads.

The download's fixed timeout of 120 s would have failed for good after a week of churn: about 4 MB take 17 minutes at 32 kbit/s.
It now grows with the age of the directory.

## Limits

A process that stays up through a long outage has spent its budget, and gets eight dials every four minutes. Those include the
mirrors. Without one, it needs about 12 minutes to find one of 15 relays among 360. An interrupted download starts again.

An explicit poll now has [its own budget](bugs/outage-spends-recovery-budget.md). Two other ways were considered:

- No charge for a dial without a route. A name with both address families reports that error too if its IPv4 port is closed, so the dials would be unbounded.
- A second budget that a refused connection releases, since that shows the device to be online. It does not help if the former relays are silent.
