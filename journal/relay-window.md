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
