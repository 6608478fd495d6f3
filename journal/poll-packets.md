# Fewer packets and wake-ups at guards

## Problem

In the rollover, 410,000 of the fleet's packets a second were calculated to be clients' bare acknowledgements, and a send woke relays about 28 times.

## Responses without an acknowledgement

Only a single response that carried the request's acknowledgement needed none. Now up to seven segments within 470 ms do not.

The only run on real processes was one alternated pair of a shortened `rollover-lossy.toml` with 16,000 devices. Other work made the generator lag by 1.2 s, so
**its latencies are void, and its counts uncertain.** Both runs ended their drain of 12 s with messages undelivered, three and two. It predates the last three rows below.

| In the window | Without this change and the next | With them |
| --- | --- | --- |
| Datagrams that recipients sent | 161,422 | 132,828 |
| Datagrams that they received | 132,872 | 124,709 |
| Fetches | 157,201 | 156,475 |

Loss was measured on simulated time instead: 24 seeds, 360 explicit polls that each deliver a message, and up to 40 ms of jitter between relays. Such a poll
asks every holder, so it saves only 2% of its packets. The table has the poll's p99 and maximum duration, in ms.

| Version, cumulative | 1% loss | 5% loss |
| --- | --- | --- |
| Without the change, in several runs | 1,536, 1,791 | 1,891 to 2,030, 2,092 to 2,468 |
| First version | 1,566, 3,222 | 3,933, 6,335 |
| The client repeats its acknowledgement if the request's arrived without a response | 1,537, 3,091 | 2,991, 3,445 |
| A circuit's second short response is acknowledged | 1,502, 3,091 | 2,775, 3,091 |
| An earlier response that crosses the request no longer cancels that repetition | 1,502, 1,539 | 2,042, 2,231 |

**Wrong guess: the request's timeout is an adequate repair.** That of a deletion is 2 s. An exhaustive test of loss patterns had already found a deadlock: the first segment
and the client's only acknowledgement were lost, and neither end had a timer. The client therefore repeats its acknowledgement while a flight is incomplete.

## One stray send

A validator's probe put a relay that forwards polls on the sends' interval of 2 ms for 10 s. Such a relay stores no epoch that accepts puts, so it now ignores the probe. A test shows
the interval. The gain was calculated as at most 5% of relay CPU, and **was not measured**: the run above was too small to reach the rate from which relays pause.

## The wake-ups of a send

30 relays and 88 sends a second without polls, on a machine with other load, in one run. The counts are voluntary context switches.

| Thread | Wake-ups per send | CPU, ms |
| --- | --- | --- |
| Guard, spare guard and middle | 14 | 2.1 |
| Five storage relays | 11 | 2.7 |
| Their threads for `fdatasync` | 20 | 1.0 |

A device sends 11.5 datagrams per send, of which four have the puts. The others are hellos, their copies, parity, a tail probe, an acknowledgement and the close, and most hold the p99
under loss. The failure detector's ticks add at most 0.5 wake-ups. A storage relay wakes once for the put and once for the commit. The scheduler has 13% of the
samples, and no other function over 3.2%. Nothing was changed: only the guard's parity timer and the ticks are free to remove, and they are 3% of the wake-ups.

A profile of the rollover window at a quarter of its size is as flat. X25519 has 12%, Ed25519 about 10%, the kernel 23%, `memmove` 3% and SHA-256 2%.

## Not built: a rate limit for routine polls

A guard cannot tell a routine poll from an explicit one, and it must not. A fixed rate would be tuned to one machine. A limit on the growth of the rate would refuse the rollover's
burst on relays that can serve it. A guard serves one direction, so there is no send there to put first, and storage relays already serve sends first.

A burst like that of `recovery/return-from-shutdown.toml` was run once with 10,000 devices and 30 relays on one core, which it filled to 94%. Guards refused nothing. Sends had a p99 of 665 to 831 ms
and polls of at most 1.1 s, and both were normal in the next 20 s. The drain's burst of full polls was refused for 10 s while the disk was shared with other work, and one message was still
undelivered when the drain of 15 s ended. I did not trace that. With twice the devices and two cores the generator lagged by 1 s, and sends had a p99 of 11 s.

## Not built: detecting a middle that drops requests

A guard could report a middle that acknowledges probes and answers no request. A middle does not answer an invalid layer, so one client could then have honest middles reported. In the
fleet, a sender's guard also uses each middle only every 30 s (calculated). The client's hedge and the validators' trials remain the remedy.
