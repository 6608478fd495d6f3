# gap-report-hides-other-lost-message

- Found by: a model tester, on real processes.
- Symptom: A `pending` message expired and was never reported, because the same poll reported a gap of another sender.
- Cause: Each report of a gap suppressed one of an expired envelope, on the guess that both were the same message.
- Fix: None is suppressed.
- Cost: If both are the same message, it has two reports, one of them without a sender, as it already had in separate polls. An unopened envelope shows neither its sender nor its id.
- Test: `superseded::a_gap_hides_no_expired_seal_of_another_sender`, which failed without the fix.
