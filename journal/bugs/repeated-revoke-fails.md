# repeated-revoke-fails

Found by a model tester.

- Symptom: a second `issuer revoke` exited with the error of a mistyped id.
- Cause: only the voucher's file was looked for.
- Fix: the pending revocations and the accounts are searched too.
- Cost: none.
- Test: `manages_a_voucher_without_its_code`.
