# issuer-restart-hides-lost-debits

Found by a model tester. Line numbers are those of 5404910.

- Promise: L13. Low severity, three faults.
- Trigger: an issuer starts from old accounts while the validators are down, signs, and is restarted before they return.
- Expected: it reports the lost debits. Actual: a voucher of 50 has drawn 100, `lost_debit_count` is 0, and `/health` is 200.
- Runs: 2 of 2. The control (no second restart) reports 50.
- Cause: issuer/src/service.rs:104 subtracts only this process's debits, which it takes from a metric.

Open: no fix was attempted. It has no test yet.
