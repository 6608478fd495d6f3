# A send that needs no handshake

## Problem

The fleet's p99 of send to saved was 886 ms, and [the time table](fleet-time.md#where-the-time-goes-now) blamed a handshake that "about half of the sends" need.
**A third wait for that round trip, and still do. Skipping it gives up a promise, or gains about 30 ms for much new machinery. The handshakes that were removed are those of failovers.**

## Which sends wait

`experiments/send-census.patch` logs the state in which each send starts to connect. This is one run of 789cc867 with `fleet.toml --scale 0.005`, cut to 545 s:
20,000 devices and 30 relays. The shares depend on the schedule, and not on the machine. A device that has never connected logs a second line, which is not counted.

| State at the start of a send | 23:56:30 to 23:57:30 | The window | Wait |
| --- | --- | --- | --- |
| An open session | 50.2% | 51.3% | None |
| A ticket | 9.8% | 14.6% | None |
| No ticket, and the revocation log is confirmed | 10.8% | 19.5% | A round trip |
| No ticket, and the log's confirmation has expired | 11.4% | 7.7% | A round trip |
| The device has never connected | 15.5% | 4.1% | A round trip |
| A ticket or a session, and the confirmation has expired | 1.9% | 2.4% | A round trip |
| Several envelopes, whose tokens are not risked on a silent link | 0.5% | 0.4% | A round trip |
| Sends | 2,613 | 2,581 | |

No send waited for two round trips. A device without a ticket had not yet sent through that half of the send class. No ticket expired, the class does not change at
midnight but at 23:00, and neither the address challenge nor the clock check cost a round trip.

**Wrong guess:** that the transport decides. 14% of the window's sends must hear a certified head first, or they might seal to a revoked device. So a handshake-free first
flight could serve only 20%.

## Options for those 20%

None was built. The gains are calculated from the fleet's tail, which falls by a factor of e in 128 ms, and assume that a handshake only adds its duration.

| Option | Gain at the p99 | Why not |
| --- | --- | --- |
| Puts in the hello, under the guard's static key | At most 41 ms | Onion keys never change. Whoever records a source's link and later seizes the guard, the middle and a holder would learn the address that the source wrote to. Today a seizure opens no recorded session |
| The same under a key per epoch in the directory | The same | A seizure still opens that day's first flights. It needs a ledger transaction, and about 16 kB a day per client |
| A poll fetches a ticket from a guard of each half | About 30 ms | Two more relays learn the IP address of a client that only reads. The ticket links the network on which a source has polled to the one that it chose for sending |
| The same through a circuit, so that the ticket has no IP address | About 30 ms | It keeps the promises, as far as I can see. It costs two circuits and handshakes per device and day, and shows a middle a pair of guards that is stable for weeks. Worth trying only once the rest of the tail is gone |
| The guard forwards early puts only if the log has not grown | Covers the other 14% | A dishonest guard could forward them anyway, where today an honest spare suffices. At full scale the log grows every 80 s |

Forward secrecy for data that leaves before any response needs a secret that the guard can erase, and that the client got earlier. That is a ticket.

## What the slow sends did

The traces of a run of `fleet-window.toml` at b042e5ce on 125 machines have 868 sends over 650 ms. **27% of them began with a handshake, which is no more than the share of all sends.**
A handshake races two guards and brings a current list of silent relays, so the gains above are overestimates. But another 27% made a handshake in the middle, after a late first guard.

| Change | Slow sends that it concerns | Simulated, before | After |
| --- | --- | --- | --- |
| After a late first guard, the second is resumed with its ticket, beside a hello to the third | 236 | 639 ms | Under 520 ms |
| After one guard's refusal, a send asks the spare without a backoff, and with its ticket | About 30 | 663 ms, on a new connection | 550 ms |
| A late guard no longer counts as one that blocks datagrams | 12 | 550 ms for the next send | 400 ms |

The first used to be excluded because only a handshake shows whether datagrams arrive at all. The third guard's hello now shows that, so a network that starts to block UDP
costs no more than before, about 1,040 ms. The failover has one handshake in place of two, which saves six X25519 operations. The third guard sees the client, as it did before.
The gain in the fleet was not measured.

## The datagrams of the window

From the same census, between devices and guards, in both directions.

| Operation | Number | Datagrams each | Floor |
| --- | --- | --- | --- |
| Empty poll with a session or ticket | 26,305 | 2.0 | 2 |
| Empty poll on a first connection | 3,190 | 4.0 | 4 |
| Poll with messages or further requests | 7,146 | 11.7 | About 10: fragments, receipts and handshakes |
| Send with a session or ticket | 1,569 | 11.3 | 5 without redundancy |
| First send, with its spare guard | 771 | 19.7 | 7 likewise |

The mean of 4 to 5 datagrams per poll is therefore the backlog's fragments. The only removable kind was two acknowledgements around the receipts of three to five envelopes:
a poll with four now has 21 datagrams in place of 23. That is at most 3% of the polls' datagrams with their guards.

Not changed: the copy of the spare's hello and its response are 0.2% of the fleet's packets. The other redundancy of a send [is worth 240 ms of the p99](client-link.md#results) at 1% loss.
In a profile of `rollover-window.toml --scale 0.08`, opening sessions had 2.1% of all samples, of which the key agreements had 0.5%, and the devices' sessions another 1.6%.
