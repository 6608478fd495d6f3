# Detecting failed relays

## Problem

A guard learned of a failure only from its own requests, after a second. With a third of the relays cut off, sends scheduled
9 s later still had a p99 of 3.7 s. In a fleet of 3,000, a guard contacts one storage relay only every few seconds to a minute.

## Design

[Links between relays](../docs/relay-links.md#failure-detection) has the timeouts and budgets.

- **The monitors are the senders' forwarders.** They are awake anyway, and have sessions with their next hops. Recipients'
  forwarders have no monitors: they carry about ten times the traffic, and a poll can wait.
- **Three monitors take turns**, so the worst wait for a probe is 0.5 s. With random phases it would be 1.5 s at the same cost.
- **A probe is an empty session packet**, in a suspended session too. A session resumes only when its own packet is
  acknowledged, because a packet from the peer proves only one direction.
- **A hint's time depends only on the scheduled probe.** Sending it as soon as the peer counts as silent would show that a
  client's request had come first.

## Measurements

`relay-outage.toml` with 3,000 devices, 40 messages a second and 55 s, so that a machine with a load average of 80 to 130 could
keep its schedule. Each row is one run of about 1,800 sends.

| Build | Send p99 / p99.9, ms |
| --- | --- |
| Probes and hints, lists of 10 | 6,185 / 22,069 |
| With lists of 14, re-ranking by the newest report, the budgets below, and UDP buffers of 208 kB | 1,324 / 2,552 |

In both, the median was normal again within 2 s of the cut. The tail of the first row is sends that waited for the
partition to heal, which no detection can help. The gain of hints by themselves was not measured: with 15 forwarders each meets
every storage relay quickly anyway.

## What failed

- **A refused TCP fallback cleared the silence.** The load generator drops packets silently, but a crashed process refuses
  connections, so guards stopped reporting it after 1.1 s. A test with refusing sockets found this.
- **Every pending fallback completed when the partition healed**: 2,700 more sockets and about 8 s of CPU on 90 relays. A datagram
  from the peer now cancels the attempt.
- **Slow peers looked like failed ones.** With 3,000 relays on 24 machines at 97% CPU, each relay had about 800 TCP sockets, and a
  third of one forwarder's cells were hints. Only receivers had a budget. Now fallback links and sent hints have one too, and an
  overloaded relay neither monitors nor acts on hints.

`overload-recovery.toml` returned to normal about 75 s after the burst with the new sessions and detector, and about 70 s with the
budgets and the client's new backoff, against 235 s before. Each is one run on a busy machine, and in the second the devices lagged by 6 s.
The relays' descriptors still doubled.
