# issuer-healthy-on-full-disk

Found by a model tester. Line numbers are those of 5404910.

- Promise: the purpose of O11, whose literal condition holds. Medium severity, an ordinary fault.
- Actual: with a full disk the issuer refuses every debit as "overloaded", and `/health` is 200 `ok`. It recovers once space is free.
- Cause: `report_storage_failure` (issuer/src/service.rs) only logs, and `check_health` has no disk condition.

Fix: the journal keeps the error of its last write, and `/health` reports it. Each checkpoint repeats a failed write, so health returns
without a request. Test: `is_unhealthy_while_it_cannot_write_or_has_no_escrow_for_a_batch`.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
