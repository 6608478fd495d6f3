# follower-keeps-pushes-after-publication

- Found by: a model, by reading the code. It was reproduced in the simulator only.
- Symptom: For up to 105 s after `mailbox publish`, a daemon still acknowledged each pushed message at once, so a holder of the link could choose when it sent traffic.
- Cause: Only a new round read the mailbox's record.
- Fix: A follower checks the record every second, and starts a round without a subscription. The relays' leases still run for up to 120 s.
- Cost: One store read per second and private mailbox.
- Test: `a_follower_ignores_pushes_once_its_mailbox_is_published`.
- Wrong guess: that a follower also misses a silent outage. It reported one after 11 to 98 s, at its next round. `a_follower_reports_a_silent_outage` checks that.
