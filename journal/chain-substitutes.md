# A poll whose directory lists a dead holder

## Problem

The fleet's rollover window had 2.3 million `Unreachable` refusals for 7.5 million polls. 143 relays depart at the start of that workload, and three million
suspended apps make their first poll with a directory that still lists them. A real app's directory is 15 minutes old, so it meets a quarter as many.

The middle sent the failure at once, in a cell of its own, and the client asked the fourth holder in a second round. That is eight packets and a round trip, for a calculated 930,000 addresses.

## Options

| Option | Outcome |
| --- | --- |
| The client asks the fourth holder too if its guard reports one of the three as silent | Not built. A guard could make that report to one client, and the fourth holder would then find its address |
| The client waits for the directory's changes before it polls | Not built. It costs every such poll two packets and a round trip |
| **The middle chains the first conditional request in place of the dead relay, and withholds the failure until its next cell** | Built. The choice depends on nothing that the client or its guard knows |

The client takes an empty page from a conditional request as that holder's listing, but only while it has no envelope. The page was read after the poll's start, by one of the first n.
A middle could always cause that substitution, by reporting a failure.

A new address had no conditional requests, to save the device two key agreements. It has them now. That also saves its deliveries a round.

## Measurements

1945bba6 against b76d3566, alternated three times on an idle machine without LTO: 120 relays, 20,000 devices, a window of 30 s from 32 s, and `--unshared-packets`. No run had a violation.

| In the window | Before | After |
| --- | --- | --- |
| All relays run: unshared packets, thousands | 855, 851, 855 | 844, 845, 848 |
| Relay and device CPU, median, s | 77.3 and 66.8 | 76.0 and 65.8 |
| Six relays are down from the start: unshared packets | 1,196, 1,139, 1,181 | 1,180, 1,117, 1,158 |
| Of those, between guard and middle | 188, 184, 187 | 178, 176, 177 |
| Between device and guard | 186, 183, 185 | 179, 177, 178 |
| Poll to delivered in the whole run, p99 in ms | 1,073, 1,078, 1,065 | 1,068, 1,041, 1,081 |

**The gain is 0.9% of the packets without a failure, and 1.7% with them.** I had calculated 4 to 5% for the fleet. This short run has a third more packets with the failures than without,
much of it between middle and storage. Those are [full polls after the unlisting](relay-window.md#full-polls-after-departures). The changes in CPU time are within the noise.

## Cost

A poll that finds a fragment beside a dead holder learns of the failure with its first response, a calculated 90 to 140 ms later. A request to a new address has 110 more bytes.

## The tests of late polls

`late_polls.rs` limited a late poll's datagrams and requests to percentages of a timely poll's. Its polls are in the first 2 minutes of an epoch, so the timely ones fell from 276 datagrams and
72 requests to 208 and 60. Three tests then failed, although their late polls cost no more than before. The percentages now refer to the fixed 276 and 72, so every limit is unchanged, and the
two tests that allow no further request also compare with the measured number. Against today's timely polls, a guard that is 1 s late costs 157% of the datagrams, and one that is 3 s late 245%.
