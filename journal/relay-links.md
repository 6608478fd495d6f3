# Links between relays

## TLS or datagrams

This comparison is superseded by the sessions in [poll-cpu.md](poll-cpu.md), which are the default.

In a forwarding microbenchmark a lone cell cost 29 µs over TLS and 12 µs over UDP on a saturated core, and about
62 µs on either when each cell woke the process. Both were built. A datagram link starts as a TLS link, exports its keys
from that session, and moves each direction to UDP once a challenge sent that way has been echoed.

`gullwing-bench capacity [--datagram-links]`, on variant D and with the method of `relay-cpu.md`:

| Links | Messages per core-second | At half rate | Saved p99 at half rate, ms | Empty poll, µs |
| --- | --- | --- | --- | --- |
| TLS (**chosen**) | 484 (480-487) | 252 (247-256) | 35 (33-36) | 1,106 (1,075-1,182) |
| Datagrams | 437 (430-439) | 251 (246-251) | 39 (34-40) | 1,124 (1,098-1,141) |

Datagrams lose 10% on busy links, where TLS puts several cells in one write, and tie on quiet ones. They also lack
congestion control. Their code and `--datagram-links` are at commit 987f74e. The comparison has 24 relays, no packet
loss and no `sendmmsg`, so thousands of quiet or lossy links may give another result.

## Failure detection

A request that gets nothing back is followed by a probe, and the peer is then reported unreachable while the link is
reopened in the background. A refused connection is instead retried on demand within 0.75 s: that attempt is cheap, and
a long backoff would hide a restarted relay from a client that polls once. The timeouts count ticks and not elapsed
time, so a relay that was paused does not declare all its peers dead.

## Overload

Requests are queued before their key agreement and refused without it, for which a destination's refusal had to
exist outside the onion layer. The previous hop's class separates puts from polls without opening anything.

The first version served full pages whatever the link held. A burst of 100 fetches of one large mailbox then overflowed
the queue to the middle and lost responses. Pages now shrink as that queue fills.
