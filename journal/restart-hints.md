# The hints of a restarted relay

## Problem

Hints are in memory, so a relay's start counted as a hint for every mailbox. Each client that asked that relay then polled the whole list once per address.
A census of the rollover attributed 38% of its packets to that, because every relay of the benchmark has just started. By calculation a real fleet has it in 14% of the first polls.

## Options

| Option | Result |
| --- | --- |
| Ignore a start that precedes the mailbox's creation, as 0.2.0 did | [A fast clock then hides a message](bugs/fast-clock-suppresses-hints.md) |
| Store the hints | Not built: a write per hint, and an old or empty disk still loses them |
| Holders notice a new process id, and repeat their hints | Not built: the relay would not know when it has all of them |
| **The relay asks each active member, and its start counts until all have answered** | Chosen. It needs no clock, and any failure leaves the old behaviour |

A member with an empty summary is not asked. One that was inactive is asked when the directory lists it again. A repeated hint gets the time of the start, so it causes
no full poll that the old rule did not.

## Gain

`rollover-window.toml --scale 0.125`, one build with the recovery switched off and on, one run each on a busy machine. The counts are reproducible, and the CPU times are noisy.

| In the window, 19,100 polls | Off | On |
| --- | --- | --- |
| Fetches | 206,000 | 121,000 |
| Key agreements at relays | 157,000 | 73,000 |
| Packets, if circuits share none | 855,000 | 603,000 |
| Relay CPU | 52 s | 42 s |
| Device CPU | 69 s | 55 s |

A list has ten relays at that scale. The fleet's has 14, so a full poll costs more there.
