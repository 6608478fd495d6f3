# Refusals exceeded the bandwidth limit (partly open)

- Found by: a model review.
- Symptom: a guard with a limit of 8 KiB/s answered a burst of 4,000 requests with 44 kB, and one of 4,000 probes with 92 kB.
- Cause: refusals were not charged, because one client could then have exhausted the limit for all. Statuses were charged but never dropped, so one client could do just that.
- Fix: the responses to clients that have exceeded a limit share a sixteenth of the bandwidth limit, and count towards it. Further ones are dropped.
- Cost: during a flood, a client that would have been refused gets a timeout instead.
- Tests: `a_flood_of_requests_gets_no_more_than_the_bandwidth_limit` and `a_flood_of_probes_on_one_connection_gets_no_more_than_the_bandwidth_limit`. The first used to await a response to each request. It now sends them at once, and allows two seconds' worth instead of three.

**What stays open.** A status is always sent while its connection's own share lasts, so many connections can exceed the limit:
`a_flood_of_probes_on_many_connections_gets_no_more_than_the_bandwidth_limit`. Connections are anonymous, so with a shared bound a flood would drop everyone's
statuses, and the relay would appear to be down. No relay can limit what arrives.
