# Three restarted relays were not `serving` (not reproduced)

- Found by: a model, once, after restarts under libfaketime.
- Tried on real processes: nine restarts of three relays or of the whole network, after 1 to 120 s, with steps of all clocks by 1 to 10 days, and with the three relays' own clocks 2 days ahead or behind.
- Result: every relay was `serving` within 16 s. After an absence of 55 s or more a relay is first `inactive`, as documented, until a directory version lists it again. That may be what was seen.
- Cost: none. No code changed.
