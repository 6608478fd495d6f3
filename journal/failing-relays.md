# What a failing, lying or slow relay costs a client

## Problem

Four workloads missed their targets, and a run of the whole fleet had sends that waited seconds for one slow guard. The causes below are from `--traces`, and from a
temporary log of every fetch. Unless stated, each figure is one run on 8 cores of a busy machine. The changes were measured in groups, not each by itself.

## Sends

| Cause | Change | Result |
| --- | --- | --- |
| A send on an open link has an old report of silent relays. The middles refused its puts, and it still waited 25 s for a reserved relay | A put that no middle has forwarded is cancelled in exchange for a reserved relay | Five detected silent relays: under 1.7 s instead of 40.6 s, in simulated time |
| One guard's reported delay extended its timeouts by up to 3.2 s, even beside an open link to a fast guard | The next guard's short delay isolates the report | Under 900 ms for the first send and 250 ms for the next, in simulated time. Not measured on real processes |
| A hedge made a handshake with a spare whose ticket it had | It resumes if the first guard's datagrams arrive | One round trip less |
| Stalled puts take turns, so none had tried three paths through a guard that forwards nothing | The paths of all requests count | Two sends had taken 21 s. The last run's slowest took 5.8 s |

| `relay-outage.toml --scale 0.125` | Send p99 | p99.9 |
| --- | --- | --- |
| 0.2.0 | 854 ms | 1.6 s |
| 64656914 | 1,418 ms | 25 s |
| 56402fb3 | 934 ms | 22 s |

The sends that remain slow in the traced run started in the 0.7 s before anyone had detected four of ten storage relays. Their puts were transmitted, and a stalled relay
would store them. Counting the relays beyond the list as the reserve would end that wait on large networks. It was not built, because such an envelope's repair would
then wait for the directory.

**The 900 ms of `lying-then-failing.toml` are missed:** 1.1 to 1.3 s in four runs with an eighth of the devices. Over 1% of the sends meet two faults, or one after a round trip for the revocation log.
Dialing the spare before the timeout was rejected on paper, because cold links in a fleet often take that long.

## Polls

| `lying-then-failing.toml --seed 5`, 10,000 devices, 44 messages a second | Poll to delivered, p99 | p99.9 |
| --- | --- | --- |
| 64656914 | 3.4 s | 6.5 s |
| Routine fetches fail after two refusals, retries avoid silent middles, and the generator polls early when asked | 3.2 s | 5.7 s |
| A hedge passes any one working guard, not only the first | 2.2 s | 4.8 s |
| 56402fb3, with chains | 2.4 s | 5.7 s |

The third row first made a send wait 6 s when every later guard of the half was dead. A circuit now returns to the suspected guard if no spare responds.

**`rollover-lossy.toml` has a regression that is still open.** At `--scale 0.125` its poll p99 is 1.36 s at 0.2.0, 1.93 s at 64656914 and 2.31 s at 56402fb3. The slow polls
have an open link to the guard that crashes. A poll sends no probe with its request, so it leaves that guard after 1.1 to 1.3 s: its timeout, and then the probe's, which allows 500 ms
for the transfer of earlier cells. Dropping that allowance would add dials during an overload, and was not tried. The rise from 1.93 s was not traced.

`field.toml --scale 0.25` has a send p99 of 3.6, 4.2 and 4.1 s and a poll p99 of 6.4, 6.7 and 6.5 s for the same three builds. The 2G devices' poll p99 is 8.0, 8.2 and 11.7 s, which was not traced.

## Churn

| `churn.toml --settle`, 32 cores, three alternating runs | 64656914 | 56402fb3 |
| --- | --- | --- |
| Poll to delivered, p99 | 10.1, 11.9, 10.8 s | 7.2, 6.4, 5.8 s |
| Relay CPU | 1,020, 1,043, 1,095 s | 1,029, 1,064, 904 s |
| Packets | 21.7 to 22.0 million | 16.9 to 17.0 million |
| Fetches per poll | 27 | 24 |
| `lost` | 1, 3, 0 | 0, 0, 1 |
| `late_deletion` | 0, 324, 93 | 87, 1, 0 |
| Generator's lag, p99 | 1.3, 1.7, 1.3 s | 1.7, 2.8, 0.1 s |

**All three targets are missed.** The second build also has other changes to polls and links, and 5% more polls, which its generator makes when the library asks. Its violations
were not traced. Its `lost` message was sent at 131 s and first polled for at 135 s, in the one run whose generator nearly kept its schedule.

A copy with a tenth of the devices shows what stands in the way:

| | Without faults | With them, before | After |
| --- | --- | --- | --- |
| Fetches per poll | 11 | 29 | 24 |
| Replication rounds | 16,000 | 381,000 | 380,000 |
| Relay CPU | 178 s | 448 s | 436 s |

- An epoch lasts 60 s, so even without faults a quarter of the polls list all 14 members, and as many close an epoch.
- Nearly every group always has two unconfirmed departures, so one silent member makes a listing incomplete. Few epochs close.
- The directory changes every second, so nine in ten polls have a second round.
- Each change of a member starts a round at every member. That does not depend on the load.

An incomplete listing used to leave its cause in force, so every poll asked every member. It now postpones those that it has listed, until a newer hint. At this churn hints are
frequent, so that saves little here. Ending refused fetches sooner cut the refusals by 40%, and let polls run that had been merged while they waited.

By calculation, hints and departures widen under 1% of the polls of `fleet.toml`, so [the second hint age](poll-retries.md#false-hints) was not built.

## Refusals that are no defect

In `rollover-window.toml --scale 0.125`, relays counted 164 `Unauthorized`. The generator's 8 fetch probes explain 40, all in the first 5 s. The other 124 fell at the crash and the
restart of one relay. By reading, they are compact acknowledgements or renewals on a channel without a cached authorization, which the client repeats with one. `UnknownIssuerKey` comes from the validators' probes.
