# Congestion outlasts its cause (partly open)

A model tester cut a shared link to a tenth for 30 s, and calls still failed two minutes later. A packet capture showed the load:
half was repeated TCP dials of clients, and most of the rest hellos, dials and probes of relays. Replication was not separated from other cells.

Clients now pace unanswered dials. Relays detect congestion by late acknowledgements, and then limit probes, hellos and dials.
The cost is up to 4 s for a client, and 8 s for a relay's TCP link, after an outage. Tests: `a_client_whose_dials_time_out_paces_them_and_reconnects_when_the_network_returns` and
`repeats_no_probe_within_the_round_trip_time_while_most_peers_acknowledge_late`. Both failed without the fix.

| Successful calls in the last 30 s, one run each | Before | After |
| --- | --- | --- |
| 36 relays, 2.2 Mbit/s, rate drop | 8 of 62 | 81 of 81 |
| 24 relays, 1.7 Mbit/s, rate drop | not run | 118 of 118 |
| 60 relays, 2.2 Mbit/s, rollover of a 300 s epoch | 0 of 66 | **0 of 62** |

The last case is open, and has no test. Its queue began before the rollover.
