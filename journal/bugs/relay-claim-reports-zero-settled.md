# relay-claim-reports-zero-settled

Found by a model tester. Line numbers are those of 5404910.

- Promises: L2, O10. Low severity, plain use.
- Actual: for a relay that was paid, `relay claim` prints `settled_credit` 0 and exits with 0 once its bond has returned. With `--outage` it
  does so while no validator answers, beside a `last_error`.
- Cause: the default `ClaimsStatus` is printed if there is no report (relay/src/claims/worker.rs:152, claims.rs `finish_claims`).

Fix: `relay claim` always reads the ledger, and fails if it cannot. For a relay that the ledger no longer has, `settled_credit` is `null`
and the text points to the operator's account. Test: `relay_claim_reports_no_settled_credit_that_it_has_not_read`.

Cost: `relay claim` needs the ledger, and `settled_credit` can be `null`.
