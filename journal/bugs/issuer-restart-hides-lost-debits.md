# issuer-restart-hides-lost-debits

Found by a model tester. Line numbers are those of 5404910.

- Promise: L13. Low severity, three faults.
- Trigger: an issuer starts from old accounts while the validators are down, signs, and is restarted before they return.
- Expected: it reports the lost debits. Actual: a voucher of 50 has drawn 100, `lost_debit_count` is 0, and `/health` is 200.
- Runs: 2 of 2. The control (no second restart) reports 50.
- Cause: issuer/src/service.rs:104 subtracts only this process's debits, which it takes from a metric.

Fix: the journal (now version 2) lists each run and its debits until the ledger shows a checkpoint of the current one. A checkpoint is
compared with the debits of its own and earlier runs. One counter of unconfirmed debits would report a false loss after a crash between a
checkpoint and its confirmation.

Tests: `reports_lost_debits_after_it_signed_and_restarted_without_validators`,
`compares_a_checkpoint_only_with_the_debits_of_its_own_and_earlier_runs`.

Cost: A new format of the issuer's journal.
