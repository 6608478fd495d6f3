# Packet loss between relays

## Problem

With 1% loss the send p99 nearly tripled. A send has about 16 packets between relays, so 15% of sends lost one and waited
for the client's hedge. A session also acknowledged by count, so each lost packet stayed in its window of 16, and the pair
moved to TCP.

Sessions now acknowledge the highest packet number and a mask of the last 32. The window follows Reno between 32 and 64 packets.

## Duplication or retransmission

`experiments/link-repair-variants.patch` runs the relay part of 10,000 sends over real sessions in simulated time: four hops
of 25 ms plus up to 20 ms of jitter, with 1% loss. Bursts are outages of one sender that last 10 ms on average. Simulated
time was used because the machine's load average was above 60, which hid differences of this size in `gullwing-bench run`.
"Unrepaired" sends need the client's hedge.

| Variant | Independent: p50 / p99 / p99.9, ms | Unrepaired | Bursts: p50 / p99 / p99.9, ms | Unrepaired | Packets per send |
| --- | --- | --- | --- | --- | --- |
| None | 154 / hedge / hedge | 15.1% | 153 / hedge / hedge | 9.0% | 16 |
| Duplicate at once | 137 / 157 / hedge | 0.21% | 137 / hedge / hedge | 8.6% | 33 |
| Duplicate after 30 ms | 154 / 192 / hedge | 0.18% | 153 / 193 / hedge | 0.47% | 33 |
| Retransmit | 154 / 291 / 381 | 0 | 153 / 278 / 371 | 0 | 27 |
| **Duplicate at once, and retransmit** | 136 / 158 / 216 | 0 | 137 / 256 / 350 | 0 | 57 |

- An immediate duplicate shares a burst, so it repairs almost nothing there. It lowers the median by 17 ms, because the
  first of two copies has less jitter. A real queue would delay both alike, so expect less.
- A delayed duplicate has the best p99 in bursts, but leaves the p99.9 to the client.
- Retransmission costs a timeout of about 110 ms at the p99.

The combination is the only one that is good in all four tail figures. It has 3.6 times the packets, so it is used only for
sends, and only while the relay's loss over its last 2,000 packets is above 0.06%. The estimate is per relay, because a
session of a large network carries one packet every few seconds. A new relay assumes loss for 1,000 packets.
Fetched fragments [later got retransmission alone](latency-tails.md#bursts-of-loss).

## Wrong guesses

- **That a copy can be the same datagram**, which the replay window would discard for free. The copies would then hide the
  loss that switches them on. Each has its own number instead, which also makes round-trip samples unambiguous.
- **That 16 packets remain enough.** With copies, 16 of 10,000 sends overflowed to TCP in a variant without retransmission,
  and the 20 puts of a 4 kB message do not fit. The smallest window is now 32, and a duplicate must leave 16 free.
