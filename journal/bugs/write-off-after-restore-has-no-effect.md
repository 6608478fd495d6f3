# write-off-after-restore-has-no-effect

Found by a model tester. Line numbers are those of 5404910.

- Promise: L13. Low severity, plain use.
- Actual: directly after a restore, `write-off` prints "No voucher has tokens withheld". The next start withholds 32.
- Cause: it reads only the local accounts (issuer/src/data_directory.rs:120).

Fix: `write-off` first compares the accounts with the ledger, as a start does. Without validators it writes off a loss that is already
recorded, and otherwise fails. Test: `writes_off_lost_debits_directly_after_a_restore`.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
