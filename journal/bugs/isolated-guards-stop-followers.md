# Open: guards that are cut off from the other relays stop deliveries

- **Found by:** A tester (a model), on real processes at 6d69e10c. 6d1ad785 fails too.
- **Reproduction:** On 24 relays, drop the packets between four of the eight relays of the receive class and all other relays. Clients still reach them, and all holders work. Three followers and a routine poller got no saved message for 260 s. With two such relays, one of six followers got none in 150 s.
- **Cause, by reading:** The isolated guard makes each healthy middle look silent, because `Hop::Middle` is per circuit and not per guard. An isolated middle then responds, which clears `Hop::Guard` in `circuit.rs`, and its reports blame only the destinations. `release_guard_as_middle` applies only if no other middle is untried.
- **Fix:** Not tried. There is no test yet.
