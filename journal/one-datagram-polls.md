# One datagram each way

## Problem

The link between a device and its guard carried 162,000 of the window's 538,000 unshared packets, and nobody had counted what they were.
[The manual](../docs/client-links.md#one-datagram-each-way) describes the result.

## Method

`experiments/session-trace.patch` logs each packet and cell of a client's session. A gap of 1.5 s ends an operation. Each figure is **one** run at
`--scale 0.125` (30 relays, 10,000 devices, 19,000 polls and 1,300 sends in the window) on 8 cores of a busy machine. Two runs of the same code differed by 0.2% in these
counts. CPU times varied by 30% with the machine's other load, and are not compared. One of five receive guards is down for 35 s of the window.

## The census

Datagrams in both directions per operation, in `rollover-window.toml`. Every poll there asks two addresses.

| Operation | Number | Before | The first change alone | With all changes of the time |
| --- | --- | --- | --- | --- |
| Empty poll, open session | 10,900 | 3.7 | 3.0 | 2.4 |
| Empty poll, first connection | 5,100 | 6.4 | 5.0 | 4.0 |
| Delivering poll, first connection, with 2.5 envelopes | 2,030 | 23.1 | 20.5 | 13.8 |
| Send, open session | 570 | 13.3 | 11.5 | 11.3 |
| Send, resumed | 480 | 14.7 | 11.5 | 11.6 |
| Closes, in all | | 5,300 | 540 | |
| Bare acknowledgements of delivering polls, in all | | 9,000 | 2,700 | |
| **All** | | **161,800** | **132,000** | **102,700** |

The last column (6d468a6b) includes chains, smaller requests and cheaper deliveries. Its excess over 2 on an open session is polls that the dead relay has hit, and a few
that follow another within the 1.5 s that end an operation. On simulated time, with one address and as sent and received:

| Operation | Before | After |
| --- | --- | --- |
| Empty poll after 5 s | 1 + 1 | 1 + 1 |
| After 60 s | 2 + 2 | 1 + 1 |
| Resumed after 15 minutes, with its close | 3 + 2 | 1 + 1 |

**Wrong guesses.** Polls had no copies, parity, cookies or probes, and the handshake's last message already shared the request's datagram. The extras were the directory
request, the second address, the close, and the acknowledgements of deliveries.

## Changes

| Commit | Change | Cold window | Used network |
| --- | --- | --- | --- |
| | Before | 161,800 | 174,800 |
| 93227bb9 | Pushed updates, corked responses, the client's wait, no close | 132,000 | Not run alone |
| | The same with chains and proofs from other work | 125,400 | 130,000 |
| 80670ed9 | The address proof, and a full cell waits for the next | 122,000 | 124,500 |
| c5e39543 and others | Two requests fit one datagram; one round less per delivery | 102,700 | 102,400 |

The parts of one commit were not run separately. The census separates them by kind: the address proof removed 2,400 challenges and about 2,200 acknowledgements
on the used network, and the waiting cell about 1,200 segments in the cold window.

With 1% loss and seeds 1 and 2, `bandwidth` went from 0.527 and 0.604 MB to 0.463 and 0.544 MB for the idle phone, and from 1.416 and 1.490 MB to 1.311 and 1.394 MB
for the active one, at 80670ed9. That includes the proofs of other work. The idle phone's datagrams fell from about 1,200 to 800.

`rollover-lossy.toml` kept the sends' p99: 541 ms before, and 537 ms at 93227bb9. **Its polls miss 1.5 s before and after,** with 2,020 and 2,222 ms. That commit
already has chains, and 6d468a6b had 534 and 2,189 ms. Of twelve slow deliveries that I read, one had lost its request on the device's link, one a response there, and the others a cell between relays.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| The directory | A subscription, which costs a connected device nothing per poll | A speculative download, which on a slow link would put a week of changes ahead of the response |
| The guard's wait | The client names it, from the request's own timeout | A constant. It must be below the least timeout, or a loss on the link is blamed on the middle, and a chain takes longer than that |
| The end of a session | 90 s of silence | The old 10 minutes: a guard would hold the IP addresses of two thirds of its suspended clients. A resumed session's 4 s: a device that polls every 5 s would resume each time |
| Proving an address | The client keeps a MAC of it | The address in the guard's ticket table, which a seizure would reveal |
| The request in the hello | | It would save 14,000 datagrams of the cold window, and almost none on a used network. The first flight can be replayed and has no forward secrecy |
| Datagrams above 1,232 bytes | | Some mobile networks drop them, and smaller requests had the same gain |

A guard now keeps a suspended client's IP address for 100 s, where a close removed it at once. A relay of one address can delay another address's empty
response by up to that request's own timeout, and so raise that circuit's estimate of the round trip. A poll already keeps any operator from serving both.
`linkability --population rollover --skip-controls` has real sessions, two addresses and operators that delay cells. With 2 seeds at 6d468a6b, no attempt was above chance.
It has no attacker that aims at this delay.

## What failed

- **Answering every subscription.** The empty answer took a datagram of its own in deliveries, and on a send's link its parity too.
- **A subscription "from your current version".** The guard sometimes had a newer one than its greeting, and the update was missed.
- **A subscription beside a download from the spare guard** fetched the update twice. The byte budget's test found that.
- **An implicit status on a send's link** was retransmitted, because the request's parity crossed it and started its timer. The same had always happened to a response
  that crossed the next request. Neither packet starts that timer now.
- **The last run on the used network** had a p99 of 7 s for sends and 18 s for polls in the minute before the window. Guards acknowledged at once, and 214 commits took over
  400 ms on a disk that a test suite was using. Its window had 425 ms for sends. It was not repeated.

## The change of guards

`day/before-rollover.toml` ran for the first time, with the first change and without a violation. Its costliest minute had 237,000 unshared packets, against about 500,000
in the window, and began at 23:24:45. The minute around 23:00 had a p99 of 428 ms for sends and 722 ms for polls. Only connected devices change guards at once, so **nothing was spread.**
Sends had a p99 of 2.3 s while the calendar ran fast, as [before](used-network.md#mistakes). The run cannot show the handshakes between 3,000 relays.

## What stands in the way

- An empty poll is at its floor. A delivery's remaining datagrams are mostly its fragments, and one or two acknowledgements if it has three envelopes or more.
- A send has four datagrams of puts and one response. The other six are parity, the tail probe, the status and one acknowledgement, which hold the p99 under loss.
- A dead guard gets about five probes from each client before its link is closed: 6,000 datagrams on the used network.
- With a growing revocation log, a delivery on an open session asks for the suffix in a round trip of its own. No workload has such a log.
- CPU: in a flat profile of the window, no function of the session had over 0.2% of all samples. The handshakes' key agreements are a calculated 1.4%. Nothing was changed.
