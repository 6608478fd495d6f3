# One window and one retry policy per guard link

## Problem

A request's timer started when it was queued, and an exchange could have 55 kB of puts or 192 fetches outstanding. On a slow link the
client's own queue looked like dead relays, and each hedge lengthened it. A 60 kB send at 64 kbit/s took 59 s over UDP, and was still
pending after 156 s and 1.4 MB over TCP.

## Options for knowing that the delay is on the link

| Option | Result |
| --- | --- |
| Ask the socket for its unsent bytes | Says nothing behind a proxy, or about the downlink |
| Two probes around each request, compared by the guard's clock | Exact, but costs each poll two statuses, or each failure a round trip |
| **Use the order of the link** | Chosen. A response confirms every earlier cell. A timer is extended while responses arrive, until one arrives for a cell that was sent a whole relay timeout later. It needs no packet, and works on every transport |

The window is the highest recent delivery rate times the round trip plus 500 ms. The rate is not stored, which costs a new link two
or three round trips, and leaves a guard nothing with which to mark the client. A first page counts as empty. Counting its limit would
spread the 100 mostly empty fetches of a week's full poll over about 40 round trips.

## Results

`gullwing send` of 60 kB through a shaped TUN link of 64 kbit/s, including the redemption of tokens before and after it. One run each.
Bytes are IP bytes of the uplink, where the floor is 254 kB. The downlink carried 57 to 92 kB.

| Round trip | UDP | SOCKS5, window only | SOCKS5, also records of one cell |
| --- | --- | --- | --- |
| 50 ms | 35.2 s, 270 kB | 41.5 s, 300 kB | 37.0 s, 280 kB |
| 300 ms | 37.0 s, 268 kB | 42.2 s, 266 kB | 39.0 s, 270 kB |
| 700 ms | 38.5 s, 268 kB | 46.0 s, 264 kB | 42.0 s, 258 kB |

TLS had put a whole flight in one record, which the guard can open only when it is complete. The link was then silent for 2 s at a time.

Retries first kept their position in the queue. With a silent holder, each late put was then repeated ahead of its substitute, and a
30 kB send on the scripted network took 43 s. Behind the substitutes it takes under 27 s.

## Floors of `field.toml`

A quarter of its relays add 120 ms to all that they send, and a quarter need 40 ms more per sync. About a fifth of the sends have such a
guard and such a holder, so the floor of the p99 is taken for that path, a new connection and one envelope. The relays then need
100 + 2 × 120 + 40 = 380 ms, and each round trip to the guard 120 ms more. The cells and handshake are about 5 kB.

| Devices | Link's share, ms | Floor | 989ba4b | Now |
| --- | --- | --- | --- | --- |
| 4G | 2 × 270 | 920 | 1,509 | 910 |
| 3G | 2 × 270, 155 transfer, 100 jitter | 1,175 | 2,515 | 1,211 |
| Proxy | 3 × 620, 930 jitter | 3,170 | 4,043 | 3,824 |
| 2G | 2 × 920, 1,280 transfer, 1,270 for one retransmission | 4,770 | 9,421 | 6,545 |

These are single runs on a loaded machine. The last column had a fifth of the devices and 45 messages a second, so more of its sends found
an open connection. 2G is at 1.37 times its floor. The probable cause, not traced, is that a new device does not know its round trip, and
repeats hellos and dials a third guard on the link that its puts need.

## Overload

`overload-recovery.toml` still collapsed with the window: 80 s after the burst, the relays were saturated and each exchange sent 15 to 22 puts.
The devices were short of CPU in that run too. Traces showed three causes at the client:

- Responses took 1 to 9 s, but a guard's reported delay extends a timer by at most 1 s, since it may lie. Two guards' reports now add 4 to 8 s.
- Overloaded guards report live relays as silent, which redirected puts. Reports no longer end an attempt during that time.
- A link that had refused a cell was closed while it still owed acknowledgements. It now stays until it is idle.

## Structure

Requests now live in the shared state, and the link's task delivers to them directly. That removed a channel per exchange, and the
decisions became synchronous. The code did not get shorter: 3,941 lines became about 5,250, which include the window, directory recovery and resumption.
