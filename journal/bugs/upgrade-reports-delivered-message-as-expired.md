# upgrade-reports-delivered-message-as-expired

Found by a model tester. Line numbers are those of 5404910.

- Promises: C10, O18. Medium severity, plain use: it applies to the whole sent history of 0.1.0.
- Actual: a message that was delivered under 0.1.0 shows `expired`, although its recipient has replied since the upgrade.
- Cause: `migrate_history` (client/src/migration.rs) gives it a delivery state but no position, so no reply can confirm it.

Open: no fix was attempted. It has no test yet.
