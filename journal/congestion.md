# Congestion among 3,000 relays

## Problem

3,000 relays on 24 six-core machines had collapsed twice, with only 200,000 devices and 1,800 messages/s (`scaling.md`). Both times the
explanation was a storm of TCP dials, and those now have a budget. I repeated the run five times, and it **still collapses**.

Each machine's tunnel carries 40,000 to 60,000 packets a second each way, which is 320 to 480 per relay. Beyond that it queues for up to a minute.
That is harsher than most real links, but a relay on a full home uplink is in the same position.

## What the runs showed

Each machine sampled its CPU time by program, its packets and the ICMP round trip to the others, and the relays' metrics were saved several times.

- **Replication sent two thirds of all cells.** Periodic rounds account for about 900 a second in each epoch, and the relays ran 4,000 to 10,000. When 5% of the
  relays fall silent, half of the groups of 14 have a silent member. Each member of those repeated its whole round every 5 s until the departure timeout.
- **A congested machine never recovered.** The paused machine of the first run was offered 100,000 packets a second after it resumed, and its
  round trip was 37 s at the end. In the third run two machines were in that state from the setup on, and the others sent twice their usual packets.
- **A late packet ends a silence.** So a congested peer is never treated as down. Each request to it was sent three times, and started a new series of about five probes. A probe
  is sent in both sessions and acknowledged in both. In the fourth run's drain, 1.4 million packets a second carried 380,000 cells.
- **The machines have no CPU to spare.** They are 60% busy before the peak, and the tunnels take a third of that. From 35 s on, the forwarders also open a million
  sessions to the next epoch's storage. The devices on the same machines then fall up to 50 s behind their schedule.

## Attempts

One run each, and each has the changes above it, except for the round limit. Other changes to the relays and clients landed between the runs, and only the last two
had the same machines. The table therefore does not isolate a change.

| Change | Saved, of 215,316 | `lost` | Packets/s in the drain | Note |
| --- | --- | --- | --- | --- |
| None (22bcc0f) | | | 0.8 million | I released the machines before I had the report. About half of the messages were delivered. |
| Probes back off (af9e65a); a postponed round asks only the silent members (6321fc0) | 110,334 | 79,538 | 1.2 million | The new delay lines took 14 of the 144 cores, and I had lowered the devices' priority. |
| One round per batch while round trips are long; devices on four other machines | 119,250 | 86,618 | 0.75 million | 50,000 devices had 35,000 UDP ports, and spent their time in the kernel. Their results are void. |
| Replication backs off from a congested peer (2d1c7ef); idle delay lines sleep (7ce7bc1) | 180,515 | 57,964 | 1.4 million | A machine that was congested in the setup recovered. The p99 before the peak was 603 ms. |
| A budget for repeated probes (5270e3a) | 159,528 | 67,253 | 1.2 million | About a quarter fewer packets without cells, and no better result. |

`lost` counts messages that were undelivered when the drain of 60 s ended, with the machines still saturated. No run continued long enough to show
that they arrive later.

By itself, on simulated time:

| Change | Before | After |
| --- | --- | --- |
| Rounds of a group of ten until a silent holder's fragments are rebuilt, which takes 30 s in both | 31 | 14 |
| Probes of a silent peer from 30 to 90 s, among 3,000 relays | about 60 | 5 or 6 |

The round limit (`experiments/overloaded-round-limit.patch`) was a wrong guess. It reacts to the median round trip, which stayed short
while two machines were congested, and the rounds did not become fewer.

## The whole fleet on 128 machines

`fleet.toml` filled the tunnels at the rollover, before any machine failed. Here the clients sustained the congestion.

| Time, s | Packets/s, millions | Median round trip | TCP connects/s |
| --- | --- | --- | --- |
| 475 | 1.2 | 2 ms | 800 |
| 480 | 5.0 | 27 ms | 5,800 |
| 485 | 6.9 | 67 ms | 30,000 |
| 495 | 7.7 | 1.1 s | 260,000 |
| 545 | 9.7 | 37 s | 2,100,000 |
| 605 | 10.3 | 68 s | 600,000 |

At 615 s, about three quarters of the packets on six sampled machines were SYN, SYN-ACK and RST. The relays had almost no queueing delay, and refused few clients.
I stopped the run there. Two faults were then fixed: a pending send dialed without a limit while no guard responded (df65eb9), and a guard counted a lost probe as no delay (7879301).
Neither fix has been run on several machines. Explicit polls still dial every guard.

## What remains

- Replication has no congestion control of its own: in the last run's final 80 s it still sent 390,000 packets a second. Overload leaves sends
  unfinished and members late, both make rounds repeat, and every member asks every other. A budget of rounds per relay would bound that, at the price of slower repair after a mass failure.
- A probe in one session would halve the probes' packets, but a suspended session needs its own.
- The warm-up could open its sessions over ten minutes instead of 40 s, and probe only at the end. It took about 45 cores in the fleet run of 5ca0824.

## Dials to dead and slow relays

A later run of `fleet-window.toml` had 5,000 TCP dials a second while it was quiet, 20,000 in the overload, and 30,000 `Unreachable` refusals a second from the first second of the window.

- **The refusals are mostly correct.** They were 4.7% of the fetches, and 4.8% of the relays were dead. A suspended app's directory still lists those.
- **The quiet dials fit the dead relays.** 1,000 forwarders each redial about 96 of them every 25 s, which is 4,000 a second (calculated). At 4 kB each, that is a
  forwarder's whole retry budget, so none was left for a live peer's lost hello.
- **In an overload, every forwarder dials each relay that is 1.1 s late.** Its machine then gets thousands of TLS handshakes.

Both kinds of dial now [wait longer](../docs/relay-links.md#failure-detection) in a large network. Only a unit test shows that.

The forwarders open their sessions when the guards change, an hour before the rollover, and a session lasted exactly an hour. About a million would have ended in the 40 s before the rollover
(calculated), which no workload shows, because monotonic clocks do not run fast. A session now lasts 45 to 60 minutes.

500 relays on four contended cores were starved from their start, with and without these changes and those for blocked UDP. Sends had a p99 of 18 s against 16 s, in one pair of runs. With the changes the relays
had 49,000 open files in place of 36,000, and most of that difference arose in the setup. The likely cause is that a first dial now waits for the budget and is no longer skipped. It was not traced.

## Cheaper dials on a link that is nearly full

Hellos, parity and TCP dials are a third to a half of a link's bytes while its queue is seconds long. The attempt was to remove them. Each cell has the percentage of successful calls in the
five minutes of `does_not_collapse_at_70_or_90_percent_load`: three after the link is limited, and two from 90 s after a full queue. One run each, on simulated time.

| Change | 70%, seed 1 | 70%, seed 2 | 90%, seed 1 | 90%, seed 2 |
| --- | --- | --- | --- | --- |
| None | 70, 91, 100; 66, 84 | 87, 84, 100; 64, 93 | 18, 40, 64; 53, 71 | 25, 45, 67; 60, 62 |
| While any guard's delay is held, a send dials one guard and has no redundancy | 69, 89, 100; 86, 99 | 89, 85, 100; 70, 97 | 18, 39, 66; 45, 37 | 24, 46, 69; 60, 72 |
| After a timeout, three of four dials of every priority are a single hello | 71, 89, 100; 74, 98 | 87, 84, 100; 70, 97 | 18, 39, 69; 62, 78 | 23, 40, 74; 50, 64 |
| Those of followers too | 69, 91, 100; 87, 100 | 87, 84, 100; 69, 99 | 22, 44, 67; 47, 57 | 32, 43, 70; 49, 54 |
| All three | 68, 92, 100; 90, 100 | 89, 85, 100; 70, 94 | 25, 48, 69; 73, 66 | 33, 40, 69; 48, 56 |

**None was kept.** They shorten the recovery at 70%, but no run reaches 90% of the calls in every minute, and at 90% load the differences are those between seeds. Single hellos would also delay a send on a network
that has begun to block UDP. The [changes to the order of dials](bugs/fleet-message-undelivered.md), which were kept, give 70, 90, 100; 67, 94 and 87, 84, 100; 50, 88 at 70%.

The dials are not what keeps the queue: in one sample with hardly any, responses had two to three times their usual bytes and the clients' requests three to four times. Which fetches those are was not traced.
