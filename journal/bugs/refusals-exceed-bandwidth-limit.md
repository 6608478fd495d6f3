# Refusals exceeded the bandwidth limit

- Found by: a model review.
- Symptom: a guard with a limit of 8 KiB/s answered a burst of 4,000 requests with 44 kB, and one of 4,000 probes with 92 kB.
- Cause: refusals were not charged, because one client could then have exhausted the limit for all. Statuses were charged but never dropped, so one client could do just that.
- Fix: the responses to clients that have exceeded a limit share a sixteenth of the bandwidth limit, and count towards it. Further ones are dropped.
- Cost: during a flood, a client that would have been refused gets a timeout instead.
- Tests: `a_flood_of_requests_gets_no_more_than_the_bandwidth_limit` and `a_flood_of_probes_on_one_connection_gets_no_more_than_the_bandwidth_limit`. The first used to await a response to each request. It now sends them at once, and allows two seconds' worth instead of three.

## Probes on many connections

- Cause: a status was always sent while its connection's own share lasted, because a plain shared bound would let a flood make the relay appear to be down.
- Fix: the statuses of all clients share the other fifteen sixteenths. A connection's probes beyond four a second get only the upper half of that budget. Listed nodes are exempt.
- Cost: if connections that each keep to that rate fill the whole limit, other clients lose statuses too, and move to their next guard. Such a flood already had all their requests refused. No relay can limit what arrives.
- Tests: `a_flood_of_probes_on_many_connections_gets_no_more_than_the_bandwidth_limit`. `a_client_that_probes_at_the_usual_rate_gets_every_status_during_a_flood` bounds the cost.
