# The byte budget test failed now and then

- Found by: a model, in a test run.
- Symptom: with one seed, the polls of `a_phone_with_packet_loss_stays_within_its_byte_budget` took 79 to 87 kB, against a budget of 84.5.
- Cause: the relays' session ids, which order simultaneous datagrams, and the relays that a node asks for the committee were drawn from unseeded generators. Each run therefore lost other packets.
- Fix: both follow the seed. The budget and the seed are unchanged.
- Test: that test now runs the simulation twice and compares the counts.
- Cost: None: only a test changed.
