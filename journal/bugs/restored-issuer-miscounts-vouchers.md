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

## No fix is possible: a restore after a crash

Take two histories from one disk and one checkpoint. In the first the issuer crashes. In the second it signs a voucher's whole quota, crashes, and
its disk is restored. Disk and ledger are then equal in both. L10 requires it to serve that voucher in the first, so it does in the second.
Only a record outside the disk, made before each response, separates them. These were assessed on paper:

| Record | What it breaks |
| --- | --- |
| A checkpoint before each response | L11: issuance continues without validators. The ledger would also show the time of each redemption. |
| Responses that wait for the next scheduled checkpoint | L11 too. They would leave at a public time of their issuer, which tells a guard its client's sponsor. |
| A checkpoint that counts an allowance in advance | L10: every crash would withhold the unused allowance from every voucher. |
| A second file | Nothing, but it is restored with the disk. |

One attempt used the escrow as that allowance: after a run without a confirmed checkpoint, the issuer recorded its unused escrow as lost debits. The spent voucher
then paid nothing, but `debits_each_token_once_across_retries_and_a_crash` failed: an ordinary crash withheld a voucher's remaining tokens. A file's change time can show that it
is a copy, but not that it is an old one, and L13 requires a restore of the newest copy to end the withholding.

Expected-to-fail test: `keeps_a_voucher_spent_after_a_restore_that_precedes_the_next_checkpoint`.

Withholding the lost debits from every voucher is what L13 promises. Sparing the others needs a count per voucher on the ledger. Its length would
show how many vouchers are in use, unless it is padded to all of them: 48 MB every 30 s at four million.

Cost: The fixed part makes a shutdown take up to 30 s longer.
