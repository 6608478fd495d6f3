# restored-issuer-miscounts-vouchers

Found by a model tester. Line numbers are those of 5404910.

- Promises: L10, L13, which states these limits.
- Trigger: the issuer restarts with an earlier `vouchers/accounts`, at once or with `--after-checkpoint` 35 s after the debits.
- Expected: a spent voucher stays spent, and an unused one works. Actual: the spent voucher pays for 50 more envelopes, with
  `lost_debit_count` 0. After the checkpoint, an unrelated voucher of 40 tokens pays for nothing.
- Runs: 2 of 2 for each variant.
- Cause: issuer/src/checkpoint.rs records one total for all vouchers, every 30 s.

Open. Each part is a limit that L10 or L13 states. The options were assessed on paper, and none was built.

The last 30 s: after a restore, the disk and the ledger equal those of an issuer that signed nothing, so no rule can tell the two apart. A
checkpoint before each signature would publish the time of every redemption and stop issuance with the validators. A second copy of the
journal is restored with the rest of the disk. Expected-to-fail test:
`keeps_a_voucher_spent_after_a_restore_that_precedes_the_next_checkpoint`.

Withholding from every voucher is what L13 promises. Sparing the others needs a count per voucher on the ledger (see
`journal/issuer-accounting.md`).

A retry after 4 million other tokens of its key is debited again. Keeping every digest would take 14 GB at 250 million tokens a day.
Expected-to-fail test: `recognizes_a_retry_after_two_generations_of_other_tokens`.
