# lagging-validator-confirms-superseded-vote

- Found by: `reports_no_decision_for_a_suspension_with_a_used_nonce`, once, on an overloaded machine.
- Symptom: `validator suspend-issuer` with a used nonce printed "The proposal is decided." although the issuer had just been resumed.
- Cause: One validator's `AlreadyApplied` counted as success. A validator that has not yet applied the resumption gives that answer.
- Fix: For a vote, that answer needs a third of the validators, like a rejection. A quorum has applied any certified state, so one of them has too.
- Cost: A repeated vote takes one more request.
- Test: `one_lagging_validator_does_not_confirm_a_superseded_vote`.
