# Relays that are slow but not silent

## Problem

In a quiet period of a fleet run, the median machine was 43% busy and sends had a p99 of 550 to 650 ms, against 430 ms on one machine. Five of the 125 machines lost CPU time to their
hypervisor, and their own devices' sends took 25 to 115 ms longer at the median. A send passes seven relays, so a quarter of all sends met one of those machines (calculated).

The failure detector could not report such a relay. A late packet ends its silence, and its delay then lengthens its timeouts.

## Options

| Option | Verdict |
| --- | --- |
| The client hedges sooner | A hedge costs a whole further round trip of 255 ms, and a new connection has used 400 of the 650 ms |
| A relay reports its own delay | It sees neither a queue in its network nor, reliably, stolen time, and each guard would have to ask it |
| Guards believe two of the three monitors | No probes, but an operator with two monitors could steer puts and circuits away from an honest relay |
| **Each guard verifies a hint with its own probes** | Chosen. It needs no change of the protocol or the client. A slow relay of the fleet gets about 70 probes a second in place of 44 puts (calculated) |

An unanswered probe does not count as late, because packet loss would then fill the list.

## Result

`sends_avoid_slow_relays_within_seconds_and_guards_notice_their_recovery` delays two holders and the middle of a resumed send by 150 ms, 400 ms or 2 s, with 24 seeds each.
The first send after that takes 430 to 455 ms, because it has the old status. The next takes 255 to 305 ms.

**Wrong guess.** 3 of 24 seeds first failed, and I blamed a session that opened during the delay and took it for distance. The test had delayed the middle of a validator's probe.
A new session now inherits the peer's shortest round trip anyway.

On real processes, `recovery/slow-relays.toml` ran once with 6465691 and once with this change, side by side on four cores each. The second also has that day's other changes, among
them the client's hedge past a slow guard. The table has send to saved, p50 / p99 in ms.

| Slow relays, of 90 | Period | Before | After |
| --- | --- | --- | --- |
| Three, as in the file | The first 5 s | 418 / 733 | 414 / 715 |
| | The next 35 s | 296 / 725 | 270 / 440 |
| Six, one of each class | The first 5 s | 419 / 884 | 417 / 719 |
| | The next 35 s | 422 / 2,263 | 288 / 726 |

The last row's tail is probably the slow guard's. Detection takes about 2 s (calculated), so a shorter stall is not avoided.

The price is that a fragment goes to a lower rank, which its recipient must search for.

## Stalls of all relays at once

Every relay gets a directory version in the same second. It then recomputed its groups, which was about 3% of the relays' samples in the fleet's profile, and every 106 s rewrote 500 kB of cache with
`fsync`. The fleet's sends were slower in the second of one version (p50 354 ms against 310) and in the seconds of the second write (p99 800 to 930 ms against 600). Neither cause was confirmed. Both are now
staggered by the relay's id.
