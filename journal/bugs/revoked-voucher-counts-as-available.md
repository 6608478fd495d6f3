# revoked-voucher-counts-as-available

- Found by: a model tester.
- Symptom: `status` counted the quota of a revoked voucher.
- Cause: A refusal did not change the stored quota.
- Fix: A refusal sets it to 0, and only a query raises it.
- Test: `tokens::a_voucher_counts_only_while_its_issuer_honours_it`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
