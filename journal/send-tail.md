# The tail of a send: spares

## Problem

The fleet's p99 from send to saved was 886 ms, against a target of 650. A send waits for a guard, a middle and five holders, and some machines are always late, often for less than the 2 s that
[detection](slow-relays.md) needs. A client's hedge costs a further round trip through three hops, so it ends at about 700 ms at best.

## Method

`measure_send_tail`, an ignored test of `gullwing-bench`, runs 180 production relays and 1,500 clients on simulated time. Every packet has an exponential jitter of 10 ms. In *late*, each relay's packets leave
0.1 to 2 s late for 3% of the time, in episodes of 1.5 s on average. *Failures* adds six silent relays. That is harsher than the fleet: 5.3% of the sends take over 650 ms, against 2.2%. A seventh of the sends need
a round trip before their puts, against 27% in the fleet. Each row is one run with one seed, and runs of nearly the same code differ by 20 ms at the p99.

| *Late*, about 6,870 sends | p50 / p99 / p99.9, ms | Over 650 ms | Of those: guard, middle, holder | Puts per send | Relays' datagrams per send |
| --- | --- | --- | --- | --- | --- |
| At the start of this work | 359 / 917 / 1,223 | 407 | 111, 107, 186 | | 41.0 |
| That day's other changes, among them a second guard that resumes | 358 / 873 / 1,185 | 365 | 67, 99, 197 | 5.62 | 41.0 |
| **And spares** | 358 / 786 / 1,201 | 179 | 58, 98, 21 | 5.59 | 43.4 |
| And a spare middle, which was not adopted | 358 / 710 / 1,063 | 121 | 67, 29, 25 | 5.58 | 49.8 |

| The same builds | Without spares | With spares | And a spare middle |
| --- | --- | --- | --- |
| *Failures*: p99 in ms, and sends over 650 ms of 1,984 | 917, 137 | 822, 63 | 786, 48 |
| Only jitter: p99 in ms | 559 | 558 | 560 |
| Its puts and relays' datagrams per send | 5.10, 28.3 | 5.10, 28.2 | 5.10, 31.6 |
| Its bytes per send at the device | 6,940 | 6,992 | 7,238 |

The counts include the validator's probes and all traffic between relays. The 2.4 further datagrams in *late* were not traced.

On real processes, 180 relays had such episodes and 20 ms of jitter, with 300 messages a second and `--unshared-packets`. Three alternated runs on a quiet 32-core machine gave a p99 of 968 ms (963 to 986) without spares, and 951
(942 to 952) with them. Packets and CPU time were equal within their ranges, and there was no violation. **So spares hardly moved that p99.** Nearly half of those sends were probably a device's first, and in the
simulation a late middle after a handshake takes about 950 ms. Those runs were not split by role. In [the fleet](ordinary-fleet.md), a late holder was 30% of the slow sends, and a late middle 5%.

## Options for a late holder

| Option | Verdict |
| --- | --- |
| A sixth index, of which any five count | The code allows it, but the manifest has five hashes and five receipt hashes, and a put fills its cell. Receipts, audits, index scans and the stored formats would all change |
| Ten puts | Twice the bytes and storage, and five copies for anti-entropy to erase |
| The client hedges sooner | It already does so 60 to 80 ms after the other acknowledgements. The round trip is what costs |
| The middle sends any late put to one spare | That spare needs every put's key, so with the middle it [collects the envelope](hedging.md) |
| **The middle sends each late put to a spare of its own** | Chosen |

The earlier objection assumed one spare. With one for each index, a spare gets one key. A put's body is encrypted under a key of its own, so a spare's entry is 49 bytes, and five fit the room in the two cells of the
followers. The storage relay sees an ordinary put. The client pays five more key agreements for a new path.

## What a dishonest middle can do

| It | Result |
| --- | --- |
| Sends all five spares | Ten relays have one index each, and the client's hedges leave two of the other four for repairs. The recipient signs one receipt per index, and tombstones erase every copy |
| Sends a spare another put | The spare's tag covers its own put's body, so it does not open |
| Sends a spare secretly, and withholds another put | [This gave a relay two indexes](bugs/secret-spare-gets-second-index.md). An unused spare now gets another index only after 2 s, so several relays must really have failed too |
| Withholds acknowledgements | The client repeats the puts through other middles, as before |
| Drops the first three puts | The message is saved at ranks 6 to 8, and routine polls depend on their hints. It could always cause that through the client's hedges |

It learns ten relays of a list in place of five, which name the same group.

## What failed, and wrong guesses

- **A margin that adapts per middle collapsed a congested link.** It rose by an eighth at each timeout, but a middle with few puts learned too slowly, and sent spares into the queue that delayed its puts. Of the calls on
  a link that is two thirds full, 61% succeeded. A put is now late only against the others of its envelope, which needs no state across clients.
- The first version also sent the spare of a slow or suspected relay at once. It now waits for two other responses, because such a relay has often recovered.
- **Spares first cost 362 bytes per send,** with their parity, and broke the phone's byte budget. Followers now omit the channel id and carry a shorter key, which leaves about 80.
- The first *failures* scenario silenced every 30th relay, and those were all of one class.

## A spare middle

`experiments/spare-middle.patch` does the same one hop earlier. The client seals the keys of its channel for a second middle, and the guard probes the first after the puts. Without a response in a round trip and 60 ms, it
sends the keys and the same cells to the second. Holders drop whichever copy comes later as a replay.

It takes 76 ms from the simulated p99, and a late middle after a handshake from 970 to 650 ms. It was not adopted, because it adds 3.4 datagrams and 246 bytes to every send, which exceeds the phone's byte budget, and a late
middle was a twentieth of the fleet's slow sends. It also has no tests, and the linkability observer does not know it. An acknowledgement flag in place of the probe would save one datagram, and a key of 16 bytes about 100 bytes.

## What stands in the way

- **A late guard.** Its timeout ends at 230 to 340 ms, and the hedge then needs a whole round trip, which in the fleet's window is 340 ms or more.
- **A handshake** leaves 140 ms of the 650, and a spare takes about 100 of them. In the second fleet run such sends had a median of 701 ms.
- A third of the first fleet run's slow sends were from devices on a saturated machine, which no hedge helps.

Not built: two paths from the start. That covers guard and middle without a timer, but adds about 25 packets and 5 kB to each send (calculated), or 0.3 MB to a phone's day of 1.4. Faster detection of slow relays was not tried either.

## Many silent relays

A send [waits 25 s](bugs/hedged-puts-prevent-repair.md) before it gives a duplicate to one of the two relays that it keeps for repairs. That takes four undetected failures on a list of ten, and eight on the default list of 14 (calculated; a test has six).
It is unchanged. A put that expires would free the stalled relays, but a put has no room for a time, clocks may differ by 10 s, and a relay that stalls in its commit has stored the fragment already.
