# A network's first directory delayed sends by two round trips

- **Found by:** The benchmarks. In `backlog.toml` the sends' p99 had risen from 423 to 568 ms.
- **Symptom:** About 5% of the sends took 565 ms, but only from the first certified directory, at 17 s, until 42 s.
- **Wrong guess:** That the backlog was the cause. Its poll starts at 40 s.
- **Cause:** Before that directory, a guard confirms the empty revocation log without a head. A connected device then got the directory by a push, which has no head either. It concluded that its guard withheld the log, and asked
  that guard and a spare before its next seal.
- **Fix:** A directory that certifies the empty log renews such a confirmation, as it does any other. One run of an unoptimized build on a busy machine then had a p99 of 436 ms, against 569 before.
- **Cost:** None.
- **Test:** `the_first_certified_directory_of_a_network_costs_a_connected_device_no_round_trip`.
