# Congestion outlasts its cause

A model tester cut a shared link to a tenth for 30 s, and calls still failed two minutes later. A packet capture showed the load:
half was repeated TCP dials of clients, and most of the rest hellos, dials and probes of relays. Replication was not separated from other cells.

Clients now pace unanswered dials. Relays detect congestion by late acknowledgements, and then limit probes, hellos and dials.
Tests: `a_client_whose_dials_time_out_paces_them_and_reconnects_when_the_network_returns` and
`repeats_no_probe_within_the_round_trip_time_while_most_peers_acknowledge_late`. Both failed without the fix.

| Successful calls in the last 30 s, one run each | Before | After |
| --- | --- | --- |
| 36 relays, 2.2 Mbit/s, rate drop | 8 of 62 | 81 of 81 |
| 24 relays, 1.7 Mbit/s, rate drop | not run | 118 of 118 |
| 60 relays, 2.2 Mbit/s, rollover of a 300 s epoch | 0 of 66 | **0 of 62** |

## The second attempt

The last case's queue began before the rollover: a 300 s epoch also multiplies replication rounds and validators' probes by up to 15.
A simulated shared queue, with bytes counted by cell type, showed three causes. Each took over when the one before was bounded.

| Queue | What filled it | Fix |
| --- | --- | --- |
| Over 10 s | Dials, probes and replication at constant rates per peer. A late success refilled the dial budget | Budgets for all peers together, with growing intervals, that only a timely response refills |
| 1 to 10 s | Clients that connected, gave up before the response, and repeated. Their pages grew with the backlog | A circuit backs off on a congested link, and probes for the end |
| 1 to 5 s | Repairs of the envelopes that the congestion had left incomplete | Replication asks four peers per round trip |

Percent of the calls that succeeded in each minute after the trigger, with seed 0. These are the tests in `gullwing-bench/tests/clients/congestion.rs`.

| Topology and trigger | Before | After |
| --- | --- | --- |
| 60 relays, one link of 3.1 Mbit/s, all clients call at the daily rollover | 0 for 6 minutes | 9, 52, 89, 100, 100 |
| 36 relays, one link of 1.75 Mbit/s, a full queue | at most 2 | 0, 11, 49, 98, 100 |
| 36 relays, five sites of 440 kbit/s, full queues | at most 1 | 1, 50, 76, 94, 100 |

With 64% of those rates, 10 to 64% of the calls already failed before the trigger, and the sixth minute had 87, 47 and 0%. The simulator only
estimates TCP's retransmissions, and the fleet was not run again. `recovers_on_a_link_that_is_two_thirds_full_in_normal_use` is expected to fail. It needs no trigger: 11% of the calls of its first minute succeed.

On real processes, the script's last 30 s had 79 of 79 successful calls. With 60 relays and a 300 s epoch, 14 of 33 polls failed around the
rollover, and at most 8% of the polls in each later 30 s (one run each).

Two attempts failed. Longer silence timeouts at relays made it worse, because their refusals shed load. Pacing cells at 4 to 20 s did not help,
because that is the usual poll rate. The cost is up to 20 s for a client, and 24 s for a relay's TCP link, after a long silent outage,
and slower repair during congestion.

## The third attempt

On the link that is two thirds full, a burst builds a queue of 2 s within 10 s, and the clients' dials to spare guards then use up to half of the link. After a full
queue has drained, it stays at 0.5 to 2 s, which each request crosses six times. Retried polls and repairs keep it there.

Longer timers together raised the first minute from 11 to 95% of the calls: at least 2 s for any timeout, 15 s for a fetch's retries, 4 s for reported queues, and
replication that slows from a round trip of 0.3 s. After a full queue, the best of eight minutes fell from 22 to 7%. They would also slow every failover, so they
were not kept. Pacing new calls by the measured delay, with repairs last, was not tried.

## The fourth attempt

A client paced its dials after any handshake of over 0.5 s, with a burst of four, and its circuits backed off from a round trip of 0.4 s. The first minute then had 18% of the calls, so this was not kept.

## The fifth attempt

A model counted the bytes on the link of 800 kbit/s by cell type. Normal use takes about 540 kbit/s, and up to 880 for 5 s.

| Period | Largest additional load, in kbit/s |
| --- | --- |
| The first 5 s | Short datagrams and statuses between relays rise from 55 to 210 |
| Until three minutes after the full queue | Clients' TCP dials, 230 to 490 |
| Minutes 4 to 6 | Responses to polls, about 190 instead of 40 on the last hop alone |
| Minutes 7 and 8 | Replication, up to 330 |

So no single limit ends it. About 70 combinations of longer dial, probe, request and silence timeouts, slower replication and follower retries, no directory
recovery, and admission control without its five guaranteed clients were run. With the other timeouts, requests that wait 3 s longer prevented the congestion without a trigger, but would delay every
failover by as much. After a full queue, the best minute of any combination had 87% of the calls, and the test needs 90%. Only one limit was kept.

- Cause: after 5 s without a guard, a client began a directory recovery of eight or more concurrent dials, and each late status renewed the budget for another.
- Fix: for 10 minutes after a guard's status, a recovery dials two sources at a time. Three at a time gained almost nothing.
- Result, in five seeds each: at 1.75 Mbit/s nine in ten calls succeed again in the third minute instead of the fourth, and at 1.2 Mbit/s in the sixth or seventh instead of the eighth or later.
- Cost: in those 10 minutes, a recovery whose first two sources are silent takes 60 s longer, and 5 s more for each further silent one. A new process has had no status, so it is not limited.
- Tests: `directory_recoveries_do_not_prolong_congestion_into_the_third_minute` and `a_recovery_after_a_recent_status_dials_two_sources_at_a_time_and_still_reaches_a_mirror`.

## The sixth attempt

[One budget](../traffic-budget.md) replaced the relays' limits above, and the test of the link that is two thirds full passes.
