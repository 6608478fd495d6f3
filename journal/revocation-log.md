# The revocation log

**Problem.** After the owner of a seized phone had followed the safety guide, a contact's next `send` was still read on that phone. A notice reaches only the
contacts in a backup, and only when they poll. The target: nothing is sealed to a device two minutes after its revocation is certified, the usual send takes no
extra round trip, a thief cannot block a revocation, and a phone with 32 kbit/s can afford it. The sizing assumption is 400,000 entries a year: 1,096 a day, or 11.4 in
the 15 minutes between two polls. [The manual](../docs/revocations.md) has the result. Only the chosen options were built, so the others' numbers are calculated.

## How a new device learns earlier entries

| Option | Bytes after one year, and time at 32 kbit/s | After five | What it leaks |
| --- | --- | --- | --- |
| The whole log | 6.4 MB, 27 minutes | 32 MB, 2.2 hours | Nothing |
| Ids truncated to 8 bytes, sorted and Rice-coded (47 bits each) | 2.3 MB, 10 minutes | 11 MB | Nothing, but 64 bits can be ground against many targets at once, and a collision revokes the victim |
| A Golomb-coded set with 2^-20 false positives (21.5 bits each) | 1.1 MB, 4.5 minutes | 5.4 MB | A hit needs a second request. One chosen entry makes exactly the contacts of a target send it |
| Certified buckets of a 14-bit prefix, through a circuit | About 1.7 kB per contact, 0.5 s | The same | 14 bits to a relay. To the guard, see below |
| **A proof for the exact id, through a circuit** | About 1.7 kB per contact, 0.5 s | The same | The id to one relay, without an IP address |
| Private information retrieval | Not sized: it needs a new cryptographic library, and work linear in the log per query | | Nothing |

The first three grow without bound, and would precede a source's first message. Prefix buckets were my first choice, until I asked what an attacker can do with entries
of its own choice. It grinds 40 ids with a newsroom's prefix, for 40 tokens. That bucket then needs a second response, and any guard sees which of its clients
look up the newsroom, with their IP addresses. A trie has the same flaw: 2^30 hashes lengthen one path. Salting the buckets after the fact would repair it, but needs a rebuild
at every checkpoint and a client that stores the entries since.

The exact id tells a relay more than a prefix does, but needs the collusion of that relay and the guard to reach an IP address, as a put already does. So the tree is balanced
by construction, and every proof has one length. The relay is in the third phase, so it cannot also see the put that follows.

A device therefore stores no log, only the status of its contacts' ids. Keeping the entries since installation, as first proposed, would cost 6.4 MB a year and answer no question:
a new contact's id can always be older. Up to 4,096 entries the whole log is cheaper than 40 proofs and leaks nothing, so a small network needs no lookup.

## Getting new entries without a round trip

A cold send waits for the guard's greeting. Over TLS, that leaves before the client can name a cursor.

| Option | Bytes per greeting | Result |
| --- | --- | --- |
| A rounded cursor in the hello | About 340 to 430 | Rounding to 16 entries adds 7.5 on average, which is most of the gain. It needs a second mechanism for TLS |
| 4-byte fingerprints | 85 entries in the same space | A ground collision delays exactly the sends to one target by a round trip, which the guard sees |
| The last 20 entries | 449 | Built first |
| **The entries of the last 18 minutes, 8 to 20** | 257 to 449, and about 350 on average | Chosen. It depends on no client |

The head is part of the directory's statement and not a certificate of its own. So a guard cannot serve a current directory with an old log, the validators sign nothing more,
and the existing search for a newer directory also finds a newer log. The price is 74 bytes in each update, and format 3.

The hello grew from 176 to 216 bytes, so that the longest status and a head stay within three times its length. A resumed session has the same limit, and a send that only waits has sent
almost nothing, so it adds 193 bytes of padding.

"Confirmed within 90 s" alone does not give two minutes: an honest relay whose validators are silent asks other relays only after 75 s. The certified timestamp gives the bound
without trusting the guard, and the guard's word counts for 30 s only where there is no recent head.

## Payment

A limit per voucher or per issuer can be exhausted by the thief, who has the same voucher. A payment from escrow would lower relays' pay. Tokens that move no unit have neither problem. Their
double use, for a message and an entry, halves an attacker's cost and harms no claim. An issuer can sign tokens for free, so a key pays for no more entries than its escrow has tokens.

One cell holds three tokens at most, so the ledger adds up payments of one token each, which also makes every request repeatable. No relay's answer about the price is trusted, since it could
make a client spend its stock. The client reads the certified price, and escalates only after versions without its entry.

I nearly missed that a relay's submissions share a rate limit with its heartbeats. One valid token, replayed, would have filled its queue or unlisted it. It now submits each token once, and at a fixed pace.

## Measurements

`gullwing-bench bandwidth`, bytes per day, seeds 1, 2 and 3. The seeds differ mostly by their cover traffic.

| Build | Idle | 62 messages each way |
| --- | --- | --- |
| Before | 485,860; 557,187; 553,364 | 1,248,233; 1,356,790; 1,313,878 |
| The new wire format on a network without a log, seed 1 | 486,252 | 1,260,491 |
| About 20 entries in every greeting | 536,418; 607,093; 604,384 | 1,406,076; 1,495,013; 1,466,992 |
| **The last 18 minutes** | 529,028; 600,153; 594,538 | 1,396,721; 1,494,449; 1,444,348 |

The log costs an idle phone 42 kB a day, of which 17.5 kB are the entries themselves. That leaves no margin below 0.6 MB on a day with much cover. An active phone pays 140 kB, and **misses its 1.4 MB**: a
send greets two guards, and each greeting is sent twice against loss. A spare guard could omit its suffix, for about 45 kB a day, but a send past a dead first guard would then take another round trip.

The third row was meant to measure the 18 minutes, and showed almost no gain. The benchmark gave its guards one directory version per poll, so they could not tell which entries were recent. It now gives them one every 3 minutes.

| Entries | Building the log | Appending one | Memory per entry |
| --- | --- | --- | --- |
| 400,000 | 0.45 s | 8 µs | 50 bytes |
| 4,000,000 | 8.0 s | 14 µs | 50 bytes |

Those are single runs of an optimized development build, on a 32-vCPU AMD EPYC machine with a load average of about 60.

On real processes, a local network of the previous release was upgraded in place, and a cold `send` of 5 bytes was traced with `strace`. The kernel had no `netem`, so round trips were
counted from the order of the datagrams. On loopback no hello is repeated.

| Build and log | Runs | Round trips before the first put | Bytes sent and received before it | Bytes of the whole send |
| --- | --- | --- | --- | --- |
| Previous release | 5 | 1 | 352 to 438, and 90 to 180 | 4,883 to 5,512 |
| Empty log | 3 | 1 | 475 to 518, and 224 to 448 | 5,560 to 5,821 |
| 20 entries in the greeting | 5 | 1 | 518 and 1,088 | 6,129 to 6,429, and 18,551 in one run, whose later requests were not examined |
| The same, with the validators paused for 110 s | 3 | 2 | 691 and 1,632 | 6,807 to 6,850 |

`recover` from the code alone, which can announce nothing, took 8.4 s. The contact's next `send`, started at once, stayed pending, and the old device received nothing. Twenty concurrent recoveries took 22 s.

## Open

- The send guard can recognize a submission by its pattern, and match it to the next entry by time. Hiding that needs a delay, which the owner of a seized phone cannot afford.
- A first send to a new contact on a network with over 4,096 entries waits for its proof, and a device that was offline for over 20 minutes at full scale waits for a segment. Each is one round trip.
- The log never shrinks, because a link never expires. After ten years at full scale it would take 200 MB of a relay's memory, and 64 MB of each ledger snapshot.
