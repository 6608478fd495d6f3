# Measuring the rollover on a used network

## Problem

The benchmark could not say what the rollover costs a real fleet.

- Every device was new at t = 0 and every store empty. No design that prepares something before midnight could be measured.
- No workload had the change of guards at 23:00 or the cutoff at 01:00.
- Packets were counted for a whole network namespace. That has no causes, and counts a datagram between relays twice, because it passes the delay line.
- Among 60 relays, several circuits share a packet. Among 3,000 they do not.

Unless noted, figures are single runs with 30 relays and 10,000 devices on 8 cores of a busy machine. Packet counts are reliable there, and CPU times are not.

## Packets

Relays export `sent_datagrams_total{cause}` and `saved_datagrams_total{cause}`, and the agents read all their counters every 5 s. In the cold window of
130039ed, 650,000 packets would have been 884,000 without sharing. 82% of the difference is between middles and storage.

| Way to prevent sharing | Result |
| --- | --- |
| A relay setting that splits packets by circuit | Not built. No operator wants it, and one session that stands for fifty would overflow its window of 64 packets and fall back to TCP. |
| The emulated socket sends an empty datagram for each further circuit | **Chosen.** The relay is unchanged. It omits one AES-GCM tag per packet, and the acknowledgements of those packets. |

## A device that has been running

| Option | Result |
| --- | --- |
| Write tickets, circuits and progress into each device's store | Not built. It would assert the state that the measurement is meant to test, and break with each redesign. |
| Run the 35 minutes in real time | Possible with any workload, and the only way to see renewals on monotonic timers. Too slow for alternated comparisons. |
| A shorter day | Poll intervals do not scale, so no suspended app would poll in the last half hour, and the window would be 24 simulated minutes. |
| Advance the monotonic clocks too | Not built. Validators have multi-threaded runtimes whose clock cannot be moved, and a step would fire every timeout at once. |
| A stage before t = 0 | Not built. Its operations would be in no report and unchecked. |
| An event that makes the calendar run fast | **Chosen.** The history is part of the checked run. At 30 times, 35 minutes take 70 s. |

The speed is limited to 64, because a client tolerates 10 s between its clock and a guard's, and 75 ms of delay are then 4.8 s. Only suspended apps poll by the fast
calendar. The others would make 30 times as many polls, each with nothing new.

Stored messages have zero shards, which are a codeword of any linear code, and real tokens of two past issuer keys. So audits and repairs succeed on them.
RSA-PSS signatures are randomized, so the coordinator signs them, and not each machine.

| Window, before the protocol changes | Cold | Used |
| --- | --- | --- |
| Unshared packets | 884,000 | 897,000 |
| Relays' key agreements | 156,000 | 108,000 |
| Replication packets | 2,800 | 20,100, with the repair of 560 fragments |

## Mistakes

- The first stores lacked their intact epoch, which only maintenance writes. Each relay then took its store for the replacement of a lost one, and gave no final
  response. Half an hour after the cutoff every poll still made 15 fetches in place of 3. No violation showed that; the `fetches` counter did.
- I took the 275 `UnknownIssuerKey` refusals of a window for failed sends. They are the validators' forwarding probes, which put unpaid fragments.
- At 55 times, sends took 2.4 s while the calendar ran fast, and were normal afterwards. Probably the guards' revocation heads, which are refreshed in wall-clock time, looked stale. I did not trace it.
- A hint's age is monotonic. While a relay's start counted as a hint, relays looked minutes old however far the calendar had run.

## The rehearsal

`print-hosts` deals operators out by class. Four consecutive operators per machine would give some machines two of the class that forwards every poll, and others none.
It was run on loopback with 31 agents, 72 relays and a shortened `fleet.toml`, by this version and by 5404910 from the same two files. Both delivered all 744 messages.
This version also ran the real layout of 101 agents and 240 relays, with 5,000 devices, and delivered all 834 messages. Neither has run on several machines.
