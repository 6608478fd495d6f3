# A middle repeated its first late chains

- Found by: a model developer, in the traces of `late_polls.rs` with relays that are 45 ms late per hop.
- Symptom: 48 polls took 103 requests in place of 72, and 505 datagrams in place of 276.
- Cause: The allowance of a middle's notice started at zero and grew by 10 ms per late chain, so the first dozens were all repeated. Responses that the middle released early replaced the notice, and so had no allowance.
  A response that followed a notice needed an acknowledgement of its own.
- Fix, cost and what remains: [What a late poll costs](../late-polls.md#notices-stalled-disks-and-a-rejected-margin).
- Test: `relays_that_are_45_ms_late_per_hop_cause_few_further_requests`.
