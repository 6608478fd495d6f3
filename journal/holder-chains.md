# The empty poll beyond the guard

## Problem

In the fleet's rollover window, 79,000 polls a second ask three holders for each of two addresses. That took 6 packets per address between middle and storage, which share
nothing among 3,000 relays: 950,000 of 3.6 million packets a second. A new circuit also cost the device 4 key generations, 4 agreements and 3 signatures.

Two holders may lie, so three must answer after the poll has started. The floor is 2 packets per address, if the holders' own hops were free.

## Options

Packets are calculated for the fleet's window, in thousands a second.

| Option | Packets | Outcome |
| --- | --- | --- |
| **A chain: middle, three holders, middle** | −280 | Built |
| Holder 1 also holds chains for 120 or 200 ms, so that they share the inner hops (9.6 polls a second per group) | A further −66 or −90, against the sharing that 40 ms batches give | Not built. Every timeout grows by the hold. A hold that ends with a full packet lets a guard modulate a group's latency and find its clients in that group, so only a fixed grid is safe, and these figures are for one |
| One live holder, and signed statements of two others | −560, less their gossip | Not built. One liar hides a message of the last seconds until the next poll, 15 minutes later. Freshness would rest on clocks that may be 18 s off. Two verifications per poll cost the device more than the channels save |
| Holder 1 passes the address on, and the others answer under an agreement with the address's key | As the chain; 6% of relay CPU | Not built. A delivery needs new channels in a second round, and it is a new construction |
| No verification of an authorization if the page is empty | 0; about 9% of relay CPU | Rejected. The time of a batch of forged requests would tell a link's holder whether the mailbox is empty |
| **One ephemeral key and one signature for a path's holders** | −80, by one datagram for two addresses | Built |
| A [periodic lease](frequent-polls.md), whose renewals are now cheaper | −180 | Still not built: a lost notification reads as an empty mailbox, and it serves only exact periods |
| Chains of acknowledgements | −60 to −130 | Untried. Relays chain any request with a short response, but five commits would follow each other |

## Measurements

`rollover-window.toml --scale 0.125` on 8 cores of a busy machine, one binary at f3790321 with `experiments/chain-switches.patch`. The variants ran in turn, twice.
Counts are of the window. CPU times vary by 15% between runs there, so they show no more than a direction.

| Variant | Unshared packets, thousands | Of those, beyond the middle | Relay CPU, s | Device CPU, s | Poll to delivered p50 and p99 of the whole run, ms |
| --- | --- | --- | --- | --- | --- |
| Neither | 491, 486 | 217, 216 | 48.6, 38.9 | 45.0, 43.2 | 546 and 1,418; 547 and 1,367 |
| Chains | 453, 450 | 180, 179 | 41.9, 41.7 | 45.7, 43.7 | 589 and 11,141; 583 and 1,218 |
| Chains and the shared key | 440, 440 | 179, 179 | 37.2, 41.7 | 38.8, 43.0 | 586 and 1,389; 586 and 1,490 |

The 11 s came from the minute before the window, in which guards refused clients and sends took 9 s too. A test suite ran on the machine then, which is the likely cause. No run had a violation.

`unshared_packet_count` counts every chain cell as a packet. Really 12% of them shared one here, and a calculated 8% would in the fleet.

On `rollover-lossy.toml`, the p99 of poll to delivered was 2,055 ms before, 2,118 ms with the first chain and 2,271 ms at f3790321, which has other changes too. Each is one run with 15 deliveries
above its p99. **All miss the gate of 1.5 s.** Retransmitting the chained requests that a delivery waits for (`experiments/retransmitted-chains.patch`) gave 2,255 ms and 10,000 more acknowledgements, and was dropped.

## Why the shared key is safe

RFC 9180 specifies a fresh key for each encapsulation. Reusing it for several recipients is the multi-recipient construction of Bellare, Boldyreva and Staddon, and each secret
depends on that recipient's public key. Nobody has reviewed this use.

| Risk | Why it does not apply | Test |
| --- | --- | --- |
| A relay lists another's onion key, so two channels have the same AES key and nonces, or it passes requests to the other | The node's id is in HPKE's `info` | `separates_the_channels_of_one_ephemeral_key_…` |
| A holder uses the authorization at another | It signs the ephemeral public key. A request with that key needs its secret, and one with another key fails the signature | `serves_and_deletes_only_for_the_mailbox_owner` |
| The key links circuits | It is inside the middle's layer, differs from that layer's key, and is new for each path and address. Only one middle and the holders of one address see it | `the_holders_share_a_channel_id_that_the_guard_does_not_see`, `channels_outlive_a_connection_…` |

## What failed

| Attempt | Fault | Rule that was kept |
| --- | --- | --- |
| Treat a silent chain like a silent path | One holder moved the circuit to a third middle, or to the second guard | The middle sends a notice, and the client retries on the same path |
| Never suspect the guard for a silent chain | A dropping guard that reports overload took over 8 s to leave | Without a notice, the usual rules apply |
| Suspect the relay whose response is missing | By reading: a liar could invent responses, and cost honest holders their receipts | Only an unchained request makes a relay suspect |
| Only repeat the three requests | With one silent holder, a delivery took 1,656 ms | One substitute accompanies them |
| A response is not repeated after a session's reset | The last holder's session to a restarted middle swallowed the chain, and an idle phone's bytes rose by a quarter in `bandwidth` | Only a middle's responses are not repeated |
| Any response replaces the notice | Found by a reviewer, like the next two: a liar answered just before the deadline, the middle held that, and the client left its guard | Only a cell that has left counts |
| Only a chain cell keeps a channel's route | The liar can send the others' layers in an ordinary cell, and divert their pushes | No fetch without a lease changes the route |
| An overloaded relay always tells the middle | A liar can overload it with the victim's tag. It can also get a sealed "not a candidate" from every other holder, and so fail the poll | Only the middle's own cell is refused, and a client ignores that refusal in a chain |
| A request cell of 548 bytes | Two did not fit a datagram beside the directory subscription | The key is sent once |

A wrong guess was that the chain would be free in latency. Its timeout has two more hops, so every failure of a guard or middle is noticed one round trip between relays later.

## What stands in the way

An empty address now takes 4 packets against a floor of 2, and the two ways to get nearer cost a promise or detection time. Relays still make an agreement and a verification at each holder
of a new circuit: 72,500 agreements in the window above, before and after. Under overload a chain waits in three queues in turn, and one that times out costs about 12 more packets.
That was not measured on several machines here. The counter `late_chains` shows it.
