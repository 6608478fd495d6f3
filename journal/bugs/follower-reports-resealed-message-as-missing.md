# follower-reports-resealed-message-as-missing

- Found by: a model tester, on real processes.
- Symptom: `receive --follow` reported an expired incomplete seal as `missing`, and then delivered its message from a later seal.
- Cause: A follower reported expiries before its fetch, and a poll did even if it was incomplete. Partial long messages had the same fault.
- Fix: An expired seal keeps its tag, and a long message its parts, until a complete poll or a follower's complete rounds. Only those report them.
- Cost: The report, and the erasure of those parts, wait for that poll.
- Test: `superseded::an_expired_seal_or_part_is_missing_only_if_no_later_seal_waits`, which failed without the fix.
