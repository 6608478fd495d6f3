# restored-issuer-miscounts-vouchers

Found by a model tester. Line numbers are those of 5404910.

- Promises: L10, L13, which states these limits.
- Trigger: the issuer restarts with an earlier `vouchers/accounts`, at once or with `--after-checkpoint` 35 s after the debits.
- Expected: a spent voucher stays spent, and an unused one works. Actual: the spent voucher pays for 50 more envelopes, with
  `lost_debit_count` 0. After the checkpoint, an unrelated voucher of 40 tokens pays for nothing.
- Runs: 2 of 2 for each variant.
- Cause: issuer/src/checkpoint.rs records one total for all vouchers, every 30 s.

## Fixed: a restore after a shutdown

The issuer now stores a checkpoint after it has closed its links. It does so without new debits too, so that the ledger does not show whether
there were any. A model tester showed that the first timeout, 3 s, ended before the failover from one silent validator.
A shutdown now takes up to 30 s longer, and `localnet` stops its validators last. Test:
`keeps_a_voucher_spent_after_a_shutdown_and_a_restore`.

## Fixed: a restore after a crash

See [the debit log](../issuer-debit-log.md). An earlier version of this entry argued that no fix was possible. It had considered only records on the
ledger, and those that every response must wait for.
