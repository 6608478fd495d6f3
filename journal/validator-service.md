# The validator service: block pace, certified reads and relay activity

Figures are single runs of the development profile on a 32-vCPU machine with other load. An option without a figure was rejected by
reasoning and not built.

## Block pace

One setting has to serve 24-hour epochs, 2-second epochs, a calendar that the load generator accelerates, and a gigabyte of audit proofs. In the
prototype, a fixed delay of 1 s cost 1.5% of a core, but at 4 MiB a block it would need 4 minutes for the gigabyte. No delay cost 73% of a
core while idle. The leader now waits for the first of: a transaction, an eighth of an epoch on the injected clock, or 1 s.

Only transactions up to 16 KiB are forwarded. Forwarding audit responses would send each byte twice. A validator that holds some
broadcasts one byte instead, and the leaders before it stop idling.

## Certified reads

A threshold signature needs a quorum to sign the same state. Signing on request needs either old states or a request in a block, which
adds a block's latency to each read and lets readers set the block rate. Signing every block's summary needs neither. With it and 25 relays a
validator uses 2.4% of a core.

## Relay activity

| Relays | CPU per validator | Resident memory | Silent until inactive | Back until active |
| --- | --- | --- | --- | --- |
| 3,000, each with heartbeats, directory polls and a query every 30 s | 6.9% of a core | 155 to 165 MiB | 61 s | 32 s |

A plain silence timeout has a dangerous failure: validators that were all suspended, or that lost their route to the relays but not to each
other, would deactivate every relay. So a validator withdraws votes only after a whole timeout in which it ran and heard from some relay. The price is
that the last running relay of a network is never deactivated.

## Mistakes

The first API server polled a link's requests inside that link's task. A request could be granted the ledger's read lock while the task was
blocked on a caller that had stopped reading, and block execution would have waited for it. No test showed it; rereading the lock order did.
Each request is now a task.

A relay's cached directory had no checksum, on the guess that its certificate was enough. Simulator seed 408 damaged the format version,
which the certificate does not cover, and the relay refused to start as if a newer release had written the file. The cache now ends with a hash.
