# Which sockets a relay keeps

## Problem

The fleet of 3,000 relays had 750,000 descriptors before its rollover and 930,000 after it, although UDP worked. In a later run one machine's link stayed saturated for good, while its TCP sockets grew to 97,000.

## The trace

`experiments/link-trace.patch` logs each dial with the state of the peer's sessions. The run was `recovery/sparse-slow-relays.toml` with half of its devices and messages, and `churn_per_hour = 0.05`, so 14 of its 300 relays are stopped.
These are the first 16,800 dials, in the 80 s from the relays' start:

| Dials | Peer | Cause |
| --- | --- | --- |
| 11,750 | Stopped | A redial every 5 to 8 s, for as long as requests arrive. Each socket stayed until the next one |
| 1,980 | Stopped | The first hello or probe was unanswered |
| 1,490 | Running | A hello preceded the peer's start. **Its own handshake did not end that failure,** so a cell dialed TCP as soon as the accepted session had been idle for 20 s |
| 1,590 | Running | A first hello was unanswered for 400 ms. The link was then opened even if the session came first, and its cells waited for it |

Nothing closed such a link for 10 idle minutes, and each end preferred it to a new handshake.

## Options

| Option | Result |
| --- | --- |
| Never dial after a late hello | Rejected: at a first contact, a late peer cannot be told from one without UDP, whose cells need the link within half a second |
| A limit on the number of links | Rejected: a relay without UDP needs one per peer, and `connection_limit` already bounds that |
| **Keep the dial, and bound its duration** | Chosen. A session that opens or resumes cancels it and takes its cells, an unanswered one ends after 8 s, and an idle link beside a session after 30 s |
| Close only beside a session that this relay has started | Failed: a monitor's probes keep an accepted session usable, so no other is ever started |
| Renew a session before it expires | Not built. About 0.6% of the sends wait 50 ms for that handshake (calculated), and responses in the old session would need a third slot |
| Refuse requests for a peer whose round trip stays above 5 s | Not built. Its late packets end each silence, so it gets its load until the validators unlist it, which takes about a minute |

A redial of a silent peer in a large network is now postponed by twice the silence so far. In ten minutes a peer that had a session gets about 3 dials in place of 24.
With 1,000 peers and about ten packets per unanswered dial, the old rate was 400 packets a second per relay (calculated).

## Results

Open files of all 300 relays, in one run each on a shared machine. The first change alone, without the backoff of redials, which hardly applies at 300 relays.

| | Start of the run | Start of the delays | Their end |
| --- | --- | --- | --- |
| Before, two runs | 15,900 and 9,800 | 20,300 and 14,200 | 21,800 and 16,800 |
| After, two runs | 8,400 and 7,400 | 10,000 and 9,800 | 9,800 and 8,900 |

Probes of silent peers fell from 75,000 to 89,000 to about 57,000. Two changes share that: a response that followed a tick no longer counts as a request, and an expired session is not probed beside a current one.
The machine's load decided the latencies. The second later run had a load average of 180 and a p99 of 10 s for sends, and the first 1.3 s against 1.4 and 1.6.

`fleet-window.toml` ran once before and once after, with other changes of that hour and on other machines. Only the later run had 96 failing relays, and its machines had about a quarter fewer relays and devices each.

| | b042e5ce | c985a713 |
| --- | --- | --- |
| The most open files of all 3,000 relays | 854,000, and growing | 123,000, and 86,000 at the end |
| The most TCP sockets of the median machine, and of the worst | 4,500 and 98,000 | 1,400 and 1,900 |
| Acknowledgements in the window | 2.9 million | 2.3 million |

No link of the later run stayed saturated, so it does not show that one would now recover.

## Other costs of sparse links

- **Acknowledgements.** The inner hops of chains carry cells one way, and every eighth packet was acknowledged: about 1.5% of the window's packets. Packets that are over 60 ms apart now get one in 24.
- **Inactive relays after the rollover.** The warm-up left them out, so each middle lost its first chain through each of them, at the window's start. It now probes those that have become inactive recently. The gain was not measured.
- **Handshakes inside a send.** The fleet's window had 140,000 handshakes and 8 million packets of sends. The warm-up has opened the sends' sessions by then, so I take most for those of chains. Nothing was changed.

## What remains

Devices caused most of the saturated machine's sockets: 52,000 of 65,000 were outgoing, and its 24 relays can hold only a few hundred.
