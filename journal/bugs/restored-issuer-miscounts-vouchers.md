# restored-issuer-miscounts-vouchers

Found by a model tester. Line numbers are those of 5404910.

- Promises: L10, L13, which states these limits.
- Trigger: the issuer restarts with an earlier `vouchers/accounts`, at once or with `--after-checkpoint` 35 s after the debits.
- Expected: a spent voucher stays spent, and an unused one works. Actual: the spent voucher pays for 50 more envelopes, with
  `lost_debit_count` 0. After the checkpoint, an unrelated voucher of 40 tokens pays for nothing.
- Runs: 2 of 2 for each variant.
- Cause: issuer/src/checkpoint.rs records one total for all vouchers, every 30 s.

Open: no fix was attempted. It has no test yet.
