# repeated-refill-grants-quota-twice

Found by a model tester.

- Symptom: after a restore, the repeated `refill` that the guide prescribed let a voucher draw 57 tokens of 39. A second tester
  showed the same for `limit --tokens`: 40 of 20.
- Cause: both commands count from the spent tokens, which the issuer had recovered, but it had not recovered the quota.
- Fix: the debit log has each voucher's changed terms with the time of the change, and the newest win. A repeated `limit` then
  changes nothing. The guide says to repeat only what `issuer vouchers` does not show, because a `refill` cannot be told from a
  new one.
- Cost: a record has 336 bytes instead of 204, and a log covers 200,000 vouchers instead of 300,000. The issuer reads 20 voucher
  files a second.
- Test: `recovers_the_terms_of_each_vouchers_last_debit_and_keeps_later_ones`.
