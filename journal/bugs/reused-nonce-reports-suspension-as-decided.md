# reused-nonce-reports-suspension-as-decided

Found by a model tester. Line numbers are those of 5404910.

- Promises: L9, L12. Low severity: the need for a new nonce is documented, but the output hides the mistake.
- Actual: a second `suspend-issuer` with the used nonce prints "The proposal is decided.", and the issuer is not suspended.
- Cause: `cast_vote` (validator/src/administration.rs) reports an earlier decision like a new one.

Fix: the ledger rejects a vote for a decided suspension, resumption, mirror list or relay limit whose effect a later decision has replaced.
A late vote for a decision that still holds succeeds as before. A repeated `grant` says that it was paid before.

Tests: `reports_no_decision_for_a_suspension_with_a_used_nonce`, `refuses_a_vote_for_a_decision_that_a_later_one_has_replaced`.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
