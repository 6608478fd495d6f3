# The relays' share of the rollover window

## Problem

The window had 0.78 of the packets and 0.97 of the relay CPU time of 5404910, against targets of 0.55 and 0.70. **Both are still missed.** The changes here save about 7% of the CPU time, and 1 to 2% of the packets.

## Where the time goes

30 relays of `rollover-window.toml --scale 0.2` at 789cc867, on a busy machine, in percent of their samples:

| Part | Percent |
| --- | --- |
| Kernel: sockets, wake-ups and file calls | 25 |
| Ed25519; X25519; other cryptography | 10; 9; 4 |
| The threads for `fdatasync` | 9 |
| Allocation, copies and buffers | 8 |
| Tokio | 5 |
| Everything else, with no function above 1% | 30 |

Four machines of the fleet were as flat. Their only large additions were the entries of a group's 14 members, which every fetch read for the repair time (about 2%), and the placements after each change of the directory.

## Changes

**The release profile.** Four builds of 789cc867 ran at the same time on an idle 32-core machine, three times: 30 relays, 16,000 devices and a window of 30 s. Side by side, the runs agree within 2%, which
is why [earlier comparisons](cost-by-role.md#what-did-not-help) on busy machines saw nothing.

| Build | Relay CPU, s | Device CPU, s | Build time beside the others, s |
| --- | --- | --- | --- |
| Thin LTO, 16 codegen units | 38.2, 37.8, 37.6 | 48.5, 47.3, 46.9 | 324 |
| **Fat LTO, one unit** | 36.0, 35.7, 35.8 | 43.0, 42.7, 42.3 | 692 |
| The same with `opt-level = "s"` for the workspace | 37.3, 36.7, 36.8 | 45.4, 44.8, 44.5 | 509 |
| Thin LTO, one unit, and dalek's AVX-512 backend | 37.4, 36.5, 37.0 | 45.1, 44.4, 44.1 | 495 |

The wrong guess was that smaller code would be faster, because a relay wakes with cold caches.

**A group's departure times are cached** with its placement. The gain is that share of the fleet's profile at most, and was not measured.

[Silent members](silent-members.md) and [substitutes in a chain](chain-substitutes.md) save packets.

## Full polls after departures

A short run with 5% of the relays down had [a third more packets](chain-substitutes.md#measurements) in its window. **Start hints are the largest cause there, but about 1% of the fleet's window is due to hints, and
those are of another kind.** `experiments/hint-census.patch` records why each fetch was widened. Each run had 60 relays, and was made once on a busy machine, without a violation.

| In the window | Short, 4,000 devices | The same, 3 relays down | `fleet-window.toml`, 6,000 devices, 3 down |
| --- | --- | --- | --- |
| The window, s | 32 to 62 | 32 to 62 | 170 to 230 |
| Fetches of an address | 12,242 | 12,237 | 22,216 |
| Widened by a start hint | 0 | 1,381 | 0 |
| Widened by a hint for the mailbox | 5 | 225 | 89 |
| Unshared packets, thousands | 164 | 237 | 275 |
| Of those, replication | 3 | 31 | 7 |

Replication is 38% of the difference. The rest is at most 28 packets for each of the 1,601 further full polls, so start hints are at most 53%, and the other hints 9%.

**Cause.** The wrong guess was that a start counts until the dead peers are unlisted. The workload stops them only after the hints are restored, and no start hint appeared in the first 40 s. They *begin* with the unlisting.
It adds a new member to each affected group, and `set_active_peers` awaits every active member that has never answered. So the start counts again, until a round has that member's summary.
On simulated time, that happened at all of the first five an hour after their start, for 0.1 s, and once for 8 s. In the short run, 80% of those full polls were from 40 to 50 s, and the last before 70 s.
That is a mean of 7 s per affected group. Why it lasts that long was not traced. The new member may still lack the directory.

**The fleet** has its window 130 s after the unlisting. The scaled `fleet-window.toml` had its 386 start hints from 40 to 60 s. Its 89 other hints are 0.9% of its packets, or **1.7 of the fleet's 188 million**.
The fleet has no counter of full polls, and more hedges and departures. The fleet's first run had these counts per poll:

| | Fleet | The scaled run | If all of the excess were full polls, of any cause |
| --- | --- | --- | --- |
| Key agreements; 9.5 per full poll | 3.58 | 3.25 | 7 million more packets |
| Fetches; 11 per full poll | 5.98 | 5.23 | 14 million more |

So hints explain 1 to 5% of that window, or 8% by the looser count. The fleet's build was older, and its late chains add fetches too.

**A real deployment** pays less than the short run, which has an hour's departures in one moment and only new relays. By calculation a group gets 0.7 new members an hour, so 7 s each affect 0.14% of the fetches, and
0.3% of the packets. That is a bound: the hint widens a poll only if the relay started after the address's last full poll. Hints for a mailbox are needed, because a put or a repair has gone past a dead relay that was still listed.

| Fix | Outcome |
| --- | --- |
| Await nobody once the recovery has finished | Wrong. A returning member may have fragments whose hints only the previous process had accepted |
| Count the start only after the first request to the member has failed | Rejected. A poll in those seconds would be complete without that member's hints |
| Ignore a member that joined after the start by the relay's clock | Wrong with a slow clock and an old directory |
| **Await only the members, active or not, of a directory that is known to be newer than the start** | The design. Not built, because it saves nothing in the fleet's window, and at most 0.3% elsewhere |

The previous process accepted hints only from members of its own directory. A later member therefore has no lost hint, and its queue for a new target starts with every fragment. The relay needs no clock to know that its
directory is newer: its version must exceed, by `DIRECTORY_LAG`, the one that the group's peers reported in the recovery. Until then today's rule applies. That takes a few versions, so the short run would not gain either.
A partition in which all those peers have an old directory must also leave today's rule in force, so the report needs a majority of the members.

## What stands in the way

The fleet's window had 189 million packets. The shares are calculated from its counters.

| Packets | Millions | Why they stay |
| --- | --- | --- |
| Empty polls: two addresses, each through its own middle | about 100 | One middle would see both groups. A frequent poll already asks one holder |
| Deliveries and cover | about 50 | Each of five holders must prove its fragment, and then confirm its receipt |
| Sends, handshakes, replication and acknowledgements | about 30 | |
| Dead relays and late chains | about 10 | |

Not built:

- **A chain of an envelope's acknowledgements.** Five layers exceed a cell. A chain of four saves three packets for a single envelope, and the fifth response would then need a cell of its own.
- **Dropping a session's unacknowledged frames sooner.** A one-way session keeps up to 64 until the sweep of each minute, and each keeps its arena chunk of 4 kB. So most frames are probably written to newly
  faulted memory. The fleet's relays had about 5% of their samples in page faults and interrupts, which the profile does not separate.
