# One retry budget and one delay estimate per device

## Problem

Each symptom of overload had its own timer: a dial pacer, a rule that limited a send to two dials, a backoff per circuit, two records of
overload reports with a wait of 4 to 8 s, and a backoff per message and per issuer. None bounded the device. With refused connections, 200 pending
messages made 10,700 attempts a minute. A link that was two thirds full congested by itself.

All figures are single runs on simulated time, unless stated.

## The budget

A token bucket of five dials a minute replaced the pacer, the two-dial rule and the backoffs of messages and token requests.

| Dials a minute, minutes 3 to 12, before the delay estimate was added | Closed ports | Lost packets | Refusing guards |
| --- | --- | --- | --- |
| A follower with 200 messages | 6.9 | 6.3 | 5.6 |
| 20 concurrent sends | 5.7 | 5.8 | 5.3 |

Each outbox was empty 8 to 27 s after the outage.

- **Only dials spend it.** Charging retransmissions would let the middle of one address drain it, and a holder of another observe that.
- The first version made 22 a minute: each failed synchronization went on to ask four other classes, whose first dials were exempt.
- Six a minute gave 6.7, because the directory recovery adds one. That **keeps its own limit**: after months offline it needs hundreds of dials at once.
- The delays after a guard's refusal also remain. They belong to one guard set, and carry its advice.
- Drawing jitter for every dial changed the random sequence, and three unrelated tests failed. One was a poll at 6 kbit/s that delivered nothing, and one a send past five
  silent relays that took 56 s. Jitter is now drawn only while dials wait. Those two seeds were not traced.

## The delay

`congestion.rs` of the `clients` tests, as the percentage of calls that succeed in three minutes, and in two more from 90 s after a full queue. Rows are cumulative.

| Change | Load, seed | Calls | Queue |
| --- | --- | --- | --- |
| Timeouts follow the reported delay | 70%, 1 | 13, 0, 2; 0, 0 | 6 to 15 s |
| They also follow measured round trips, and the window closes | 70%, 1 | 30, 55, 51; 62, 41 | 2 s |
| (The same without measured round trips) | 70%, 1 | 17, 0, 0; 0, 1 | 6 to 15 s |
| The relays' budget | 90%, 3 | 14, 0, 0; 0, 0 | 12 to 26 s |
| Late links are kept for 60 s | 90%, 3 | 18, 33, 71; 38, 41 | 2 to 10 s |
| Silent links quadruple the hedge delay, an exchange with a response continues, reports are held longer | 90%, 4 | 50, 45, 65; 70, 60 | 2 to 4 s |
| The same | 70%, 1 and 2 | 77, 69, 97; 69, 87 and 93, 69, 98; 66, 89 | 1 to 2 s |

The last two rows held reports from 40 ms on. The code holds them from 150 ms, and was not run again here.

**The target of 90% of the calls at 90% load is missed.** The network no longer collapses, and repetitions are about 5% of the requests. What remains:

- The model doubles every TCP frame from a queue of 0.5 s, which alone fills the spare tenth.
- A push and a poll both serve a fragment until its acknowledgement arrives, so delay adds bytes.
- An explicit poll needs several round trips through six queues within 20 s.
- While the queue is over 5 s, five TCP dials a minute are still a quarter of the link. Testing the path with a hello first was not tried.

Wrong guesses:

- **Closing the window earlier** (sends at 0.5 to 1 s, polls at 0.4 s) shortened the queue and failed more polls. It also held back acknowledgements at first.
- **A device can rely on its guard's report.** Behind a long queue every connection timed out before its greeting, so no report arrived.
- **Any late status is evidence.** A device's own backlog made two guards late, and its window fell to one page per round trip: the p99 of
  `restored-slow-link.toml` doubled. Lateness now counts only while the device is idle.
- A late TCP handshake as evidence stopped sends through slow proxies.

The rate of the window stays per link, because a guard could otherwise mark a device for another. During congestion the links share one window, so a holder that
withholds over 4 kB of responses can delay another address by one timeout.

## One hedge

A silent path does not show whether its guard or its middle has failed. The client tried three middles before the next guard, which took up to 3 s.
The first hedge now replaces both, and a send keeps its spare link for it. An adversary with a share f of the relays gains about f² of the circuits as their guard.

| With a sixth of the relays lying, then a fifth failed | Poll p99 | Poll p99.9 | Send p99 |
| --- | --- | --- | --- |
| Before | 3.3 s | 40 s | not recorded |
| After, with three stalled fetches retried together | 2.9 s | 4.6 s | 0.75 s |

Devices that first connected 2 s after a fifth of the relays had failed had a poll p99 of 1.4 s (120 messages).
The first version treated the suspected guard as failed, so a circuit with four dead middles ran out of guards. It also dialed the third guard beside the second.

**A send past four undetected silent relays still takes 26 s.** The wait keeps two relays free for repairs (`bugs/hedged-puts-prevent-repair.md`), and a put to a silent
relay may be stored. It could end if the middle reported whether it had transmitted the put at all, which needs a new failure code.

## Real processes

Eight shared cores, with a schedule lag of 160 to 540 ms, so the times are noisy. One run each, without a violation.

| Workload | Result |
| --- | --- |
| `slow-disk.toml` at an eighth | 23,863 acknowledgements for 23,010 receipts. Guards refused polls, whose p99 was 29 s |
| `return-from-shutdown.toml` at a quarter, relays on one core | In the burst the p99 of sends was 2.6 to 4.8 s, and of polls 20 to 23 s. From 20 s after it, 0.5 and 1.1 s |

The polls' tail is the wait of 10 to 18 s after a severe refusal. A shorter one was not measured.

## Probes and tickets

| Change | Gain | Cost |
| --- | --- | --- |
| One envelope is sealed on an idle link at once | 400 to 250 ms | One token per silent outage that outlasts the epoch |
| A directory without a new revocation confirms the log | The same, for a connected device | None |
| A poll on a session sends no probe | One packet per idle poll (calculated) | A dead guard costs 170 ms more (calculated) |
| Tickets last until the guards change | One handshake per suspended app at the rollover | A guard links the connections on both sides of it, as yesterday's circuit already does |

One lost datagram of a resumed poll costs about 2.5 kB, as it did before. Letting the session repair it before a spare is dialed saved only 0.3 kB of that, and
cost 370 ms at a dead guard, so it was not kept.

Requesting a suffix whenever a directory showed new entries kept every connected device confirmed, for 217 kB a day. It was withdrawn. So in a network with a revocation
in most minutes, **a send still waits one round trip unless a greeting or suffix is under 90 s old.** Entries inside the directory update would cost 16 bytes each.

The change of guards an hour before the rollover is **not spread**. Only relays of the forwarding phase probe storage relays and report silent ones, so both phases would have to for that time.
