# A relay with a wrong clock

## Problem

A relay bounded its clock by the certified directory only while versions kept arriving. Four holders that restarted 25 to
216 hours ahead, before they had cached a directory, erased a saved message or closed an epoch for good.

## Decisions

**Closing and expiry use the earlier of the relay's clock and the directory's timestamp.** While the validators are down,
nothing expires and no fetch is final. That costs disk space and polls, which can be recovered.

**That was not enough.** The simulator then started most relays with the same wrong clock. The client followed its guards,
and the storage relays saved its message under a future epoch that nobody polled. Nothing was erased, and the message was still lost.

| Evidence that a clock is ahead | Outcome |
| --- | --- |
| The directory's timestamp | Only a lower bound. An old directory looks the same, and relays must serve while the validators are down |
| Two versions that both arrive late | Built for `/health`, then replaced. It takes up to a minute, and lagging validators could set the clock back |
| **The clocks of a majority of the validators** | Takes one round trip and needs no quorum in consensus. A minority can neither move the clock nor prevent a correction |

A relay asks before it listens, for at most 2 s, then every 10 minutes, and within 15 s after its clock jumps.

## Limit

If most relays get the same wrong clock while no majority of the validators is reachable, or in the 15 s after a jump,
clients still follow them.
