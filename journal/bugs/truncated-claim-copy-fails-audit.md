# A truncated copy failed the audit

A model tester found that a claim failed with `missing_response` when `claim-KEY.log` lost its last byte, although the
receipt log was intact.

**Cause.** The copy's length was the only record of the claimed count.

**Fix.** The audit takes receipts in order until it has the leaf count that the ledger records.

**Test.** `passes_the_audit_with_a_truncated_copy_and_late_receipts`.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
