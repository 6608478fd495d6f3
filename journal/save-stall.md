# Saves that stall

## A slow disk

One run of `churn.toml` beside seven other workloads ended with 383 messages unsaved, 1 `lost` and 38 `late_deletion`, and saves
nearly stopped for 20 s. Its report had the clue, which I overlooked at first: more messages were delivered than saved, and polls
had a median of 0.8 s against 2.1 s for sends. Only a put waits for the disk, and all relays of all runs shared one.

A quarter of the workload's devices and messages makes 3,200 writes a second. Limiting the disk from about the 25th second gives
the same pattern. `SlotStore::commit` took a FIFO lock and then synced whatever was new. Up to 128 rounds and their repairs queue
for that lock. On a slow disk each found new writes and ran its own sync, so an acknowledgement waited for all of them. A caller
now returns if a commit that started after its call has succeeded.

One run per cell, each on its own machine. Saved of 9,987 / `lost` / `late_deletion`:

| Version | 1,000 operations/s | 500 operations/s |
| --- | --- | --- |
| 8726cf4 | | 2,577 / 4 / 1,051 |
| With the changes of the next section | 4,198 / 1 / 976 | 2,444 / 13 / 606 |
| And a shared sync (chosen) | 9,986 / 0 / 5 | 9,899 / 44 / 55 |
| And refusing new puts while a commit is over 2 s old | 9,986 / 1 / 0 | 9,945 / 10 / 67 |

The last row is within the noise, and is in `experiments/refuse-puts-during-slow-commit.patch`. A disk with a third or a sixth of
the demanded rate still misses deadlines of the checker. Those messages were not traced. The original run recorded no disk
statistics, so its cause is inferred from the matching pattern.

## Wrong guess: the CPU

I first starved the same workload of CPU, on two cores. That stalls saves too, but polls with them. It showed these amplifiers:

| Finding | Change | Gain by itself |
| --- | --- | --- |
| Over 95% of the cells were replication packets: 7,000 to 11,000 a second, against 2 to 25 puts | Rounds start in batches four round trips apart, and retransmission follows the median round trip | Saved 3,651, 8,967 and 3,001 against 3,014, 7,024 and 2,790, in pairs on three machines. With 0.8 s of queueing each way, the fixed interval sent 3.3 times the packets. |
| Attempts went on for up to 50 s after their epoch had closed | The attempt ends when a relay and the clock agree | Only tested. It matters with short epochs. |
| A device that came back online waited up to 30 s in a send's backoff, and its polls skipped that message | A poll ends the backoff | Only tested |
| Relays refused requests for peers that were only slow | Three times the timeouts after a late answer | None: 7,857 against 7,776 saved. Removed; see `experiments/slow-peer-timeouts.patch`. |

The last change first seemed to triple the saves on three machines. The variants ran side by side on pairs of cores, and whichever
had the machine's last pair did that well, for a reason that I did not find. The first row's pairs avoid those cores, but were not
swapped. With half the CPU that it needs, and the devices starved too, the workload still ends with thousands `lost`.

## Requests that stay on a bad path

Five sends of the 1,000-machine run were never saved, on a network with broken tunnels. Their records are gone, so I read the
failover for states that it cannot leave, and reproduced four on the scripted network:

| State | Change |
| --- | --- |
| A request failed after two middles had reported its destination as unreachable, and every attempt used the same two | It tries five. A routine poll still stops after two reports of overload. |
| A guard that answered `overloaded` to every cell was never replaced | Three attempts without a reply from their middles replace the guard |
| Nor was one that forwarded nothing, once the destinations were remembered as silent | The same |
| A middle that answered ever more slowly raised the hedge timeout above the request's deadline | The share of the timeout beyond the guard is at most 2.5 s |

The first version of the second change let one silent storage relay move a client to its next guard. It now applies only until
the exchange has a response.

With 70% of the directed links between relays broken, 100 seeds for each kind of failure, and that first version:

| Broken links are | Unsaved after 10 minutes, before / after | Undelivered after ten routine polls |
| --- | --- | --- |
| Refused | 21 / 1 | 30 / 5 |
| Silent | 7 / 0 | 25 / 10 |

A middle sample still does not grow while its members answer, even if together they reach fewer than n storage relays.
