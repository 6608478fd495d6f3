# The polls around a rollover

## Problem

From 23:58 to 01:00 every poll asked two addresses. At 01:00 all clients then closed the old one with a full poll, by calculation 2.3 million packets a second in the
fleet. And each suspended phone built its new circuit in the rollover's first minute.

## Leaving yesterday's address

A sender reused yesterday's seal until 00:30, so a recipient that stopped asking would have delayed saved messages.

| Option | Outcome |
| --- | --- |
| A switch time per mailbox | Not built. It derives from the link, so a guard that has the link can recognize its client |
| A late sender also sends a control message to today's address | Not built. It saves the tokens of a long message, but `saved` must wait for a second send, and the recipient needs a second round |
| Stop at 00:00:40 | Not built. It holds only for clocks within 10 s, where the rule for the start of an epoch allows 2 minutes. By calculation it gains under 2% of the window |
| **A sender seals again from 00:02, and a listing from 00:05 pauses the address** | Chosen. One deadline in `Calendar` serves both sides |

The cost is new tokens for a message that was sealed before midnight and is still pending at 00:02, which was 00:30. A save also always waits for the clock check
now, which delays only a send whose guard disputes the clock. The pauses grow instead of lasting until the closing, because a hint that a partition delays would otherwise
cost its message up to four hours.

## Preparing tomorrow's circuit

One routine poll after 23:25 also asks tomorrow's address. A first poll after a fixed time would have been a burst from the connected devices, so the probability is the time
since the last poll divided by 5 minutes. It saves no packet, and adds one fetch of three relays a day.

## Measurements

30 relays and 10,000 devices (`--scale 0.125`) on 8 shared cores, one run each, with one binary and `experiments/poll-timing-switches.patch`. Counts are reproducible,
and CPU times are noisy. No run had a violation. Leases had not been built yet.

| `workloads/day/after-rollover.toml`, the costliest minute, which has the cutoff | Without the pause | With it |
| --- | --- | --- |
| Unshared packets | 466,000 | 261,000 |
| Fetches | 122,700 | 47,900 |
| Key agreements | 30,200 | 18,000 |

| `workloads/day/rollover.toml`, the window | Without the preparation | With it |
| --- | --- | --- |
| Unshared packets | 652,000 | 653,000 |
| Key agreements | 58,900 | 44,100 |
| Relay and device CPU time | 49 s and 59 s | 45 s and 53 s |
| Poll to delivered, p99 | 1,150 ms | 1,157 ms |

The pause gains nothing in the window, which ends before 00:05. The window's runs preceded the tickets that outlast a rollover, so they include a handshake for each phone.

`linkability --population rollover` has a grace of 16 minutes, because with the usual 2 minutes neither timing occurs. With 2 seeds, passive and active, no attempt was above chance:
address to address 1.2% against 1.2%, and address to recipient 9.7 to 10.4% against 9.6%, with a margin of 2.8. It has no control of its own, so it is unknown
whether it would notice a preparation at 23:00. It ran before the last three changes to retries.

`workloads/rollover-clocks.toml` had a poll to delivered p99 of 666 ms and a p99.9 of 1,149 ms in one run, against [651 and 1,016 ms](rollover-clocks.md) before. With 1% loss and seeds 1 and 2, `bandwidth` gave
0.527 and 0.606 MB for the idle phone, and 1.398 and 1.487 MB for the active one. That is as before, so seed 2 still misses both targets. Both builds also had other changes.

## What failed

- `gullwing-bench bandwidth` showed 2.6 MB for the idle phone. It stopped yesterday's storage at 02:00, so a later closing failed all day. That also exposed
  [a cost of retries](poll-retries.md#what-failed).
- The first run without the pause shared its cores with a build, had a schedule lag of 1.6 s, and was repeated.
