# reused-nonce-reports-suspension-as-decided

Found by a model tester. Line numbers are those of 5404910.

- Promises: L9, L12. Low severity: the need for a new nonce is documented, but the output hides the mistake.
- Actual: a second `suspend-issuer` with the used nonce prints "The proposal is decided.", and the issuer is not suspended.
- Cause: `cast_vote` (validator/src/administration.rs) reports an earlier decision like a new one.

Open: no fix was attempted. Expected-to-fail test: `reports_no_decision_for_a_suspension_with_a_used_nonce`.
