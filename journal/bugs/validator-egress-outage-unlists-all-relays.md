# Open: validators that cannot dial unlist every relay

- **Found by:** A model tester, at 5404910.
- **Symptom:** With outbound connections blocked at three validators, all relays became inactive.
- **Cause:** A validator recognizes its own outage from missing heartbeats only.
- **Fix:** None yet. The design: a failed probe triggers a probe of a responsive relay, and repeated failures do not count while several relays fail and none succeeds. It passed the unit tests, and awaits a run of the simulator.
- **Cost:** None yet.
- **Test:** `keeps_its_votes_while_it_can_dial_no_relay`, expected to fail.
