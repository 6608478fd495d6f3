# Validators that could not dial unlisted every relay

- **Found by:** A model tester, at 5404910.
- **Symptom:** With outbound connections blocked at three validators, all relays became inactive.
- **Cause:** A validator recognized its own outage from missing heartbeats only.
- **Fix:** A failed probe triggers a probe of a responsive relay. Repeated failures do not count while several relays fail and none succeeds.
- **Cost:** Up to three more probes per failing relay.
- **Test:** `keeps_its_votes_while_it_can_dial_no_relay`.
