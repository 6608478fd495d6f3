# failed-issuer-blocks-second-voucher

- Found by: a model tester.
- Symptom: While the first voucher's issuer lacked its token key, sends stayed pending although a second voucher could pay.
- Cause: Only a failed query of the quota skipped a voucher, and that issuer refuses only requests for tokens.
- Fix: After a final refusal the round continues with the later vouchers, if they cover the need. Cost: a key change during a request can draw on the second voucher early.
- Test: `tokens::the_second_voucher_pays_while_the_first_issuer_lacks_its_key`.
