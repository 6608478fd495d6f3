# The busiest relay against the mean

## Problem

In each epoch one phase stores, one forwards, and one is nearly idle once the last polls of the previous epoch are done. Machines are sized
for the busiest, and the target was at most twice the mean. **It is missed, and nothing was changed.**

## Measurement

`gullwing-bench run --load-series` gives the busiest relay's CPU time over the mean for each 5 s. The runs shared 32 cores with other work, at
load averages of 70 to 190. The maximum over such short intervals includes noise.

| Load | Commit | Ratio | The busiest relays |
| --- | --- | --- | --- |
| Peak messages at midday; 36 relays at the fleet's load per relay; three runs | 3ce342c | 1.77 to 1.96 | Storage |
| The drain of such a run, once most messages are delivered and polls remain | 3ce342c | 2.36 to 2.69 | Recipients' guards and middles |
| `rollover.toml` at the peak before the rollover; one run | e85f53c | 2.12 to 2.32 | Storage, and senders' guards and middles |

That last run was then starved of CPU, with a generator lag of 19 s and 9,130 messages undelivered at its end, so it says nothing about
the rollover itself. Two of the first three had a drain of only 10 s, lagged by 0.5 and 0.9 s in it, and ended with 1 and 10 messages
undelivered. The third had a drain of 40 s, no lag and no violation.

By class, over a whole midday run before the speed work: forwarding 1.72 in both directions, storage 1.25 to 1.28, and the third phase 0.01.

## At 3,000 relays

The fleet run of `docs/scaling.md`. Each figure is an operator's relay CPU over the mean of all 1,000, for 20 s: the mean of its class, and then the class's busiest.

| Load | Mean, % of a core | Recipients' forwarders | Senders' forwarders | The first epoch's storage | The second's |
| --- | --- | --- | --- | --- | --- |
| Mean load | 5.5 | 1.73, 2.71 | 1.19, 1.73 | 1.40, 2.56 | 0.05, 0.18 |
| Peak | 8.1 | 1.26, 2.43 | 1.62, 2.38 | 1.59, 3.08 | 0.03, 0.12 |
| Rollover window | 18.8 | 1.53, 2.21 | 0.68, 1.03 | 0.77, 1.13 | 0.98, 1.49 |
| Peak, after the rollover | 10.1 | 1.16, 1.64 | 1.31, 1.95 | 0.46, 0.77 | 1.33, 2.21 |
| Polls only, in the drain | 5.4 | 2.11, 2.91 | 0.30, 0.48 | 0.69, 1.61 | 0.80, 1.51 |

While messages flow, no class averages more than 1.73. The rest is the spread within a class. Forwarders get equal shares of the clients, so for them it shows the machines'
speeds, which differed by a factor of 2.3. Storage also has busy mailboxes. On ten more similar machines with 81 operators, the busiest had 1.7 to 1.8 for most of the window,
2.2 in its first 10 s, and 2.0 to 2.5 at the peak before it.

The most that an operator needs is in the window, about 0.4 cores, and all three phases are at work then. Using the idle phase would lower the ratio at midday, but not the size
of the machine.

## Options

None was built.

| Option | Assessment |
| --- | --- |
| Move the recipients' middles to the idle phase | The first plan. But at the message peak the busiest relays store, or forward for senders. An operator would also be the middle of today's address while it answers for yesterday's. |
| A larger `receive_class_weight` | The send classes were as loaded as the receive classes. |
| Half of the clients move to tomorrow's guards as soon as yesterday's address is closed | Halves the forwarders' load outside the rollover, needs no change at relays, and moves no fragment. It is the best candidate for the poll-only case. It does nothing for storage or at the rollover, and needs a `linkability` run, because that guard has just stored the client's address. |
| More placement groups | Would even out storage, where a relay has about 40 groups. The count is fixed in the genesis, and each group costs anti-entropy. |

Spreading load also costs CPU, because wake-ups are shared: doubling the load of the same relays took them only from 46 to 72 CPU seconds. By
that ratio, forwarding on twice as many relays would cost about a quarter more.
