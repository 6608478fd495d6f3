# A stalled disk multiplied acknowledgements

- Found by: a model developer, in a run with 693,000 acknowledgements for 100,000 receipts.
- Symptom: In `late_polls.rs`, disks that stall for 15 s made 12 deliveries send 90 cells of acknowledgements in place of 12.
- Cause: A holder responds only after its commit, so the client cannot tell a stalled disk from a lost request. It repeated the request every 2 s, from the third attempt on another path,
  where it also needs an authorization. After 4.5 s the request failed, and was submitted again.
- Fix: A holder whose running commit is 1 s old responds `Queued` at once, to cover too. The client then stops repeating. The request fails at its usual deadline, unless k holders have queued theirs: it then waits 15 s longer.
- Cost: One more variant of a response. If a queued request's final response is lost, or its holder crashes, the acknowledgement waits for the next poll or for those 15 s.
  A stall of 3 s costs 355 datagrams in place of 340, because an acknowledgement that arrives in the commit's first second is still repeated once.
- Test: `stalled_disks_cause_one_repeated_acknowledgement_whatever_their_delay`.
