# localnet-ready-without-token-key

Found by a model tester. Line numbers are those of 5404910.

- Promise: C1. Low severity, plain use. Needs libfaketime.
- Trigger: a local network is resumed after 10 days, and `init` follows `ready` at once.
- Expected: it gets tokens. Actual: exit code 1, "the voucher's issuer has no token key for epoch 10".
- Runs: 3 of 3. The control (3 days) holds.
- Cause: crates/gullwing/src/localnet.rs:125 waits for the issuer's escrow, and not for the directory version that lists the key.

Open: no fix was attempted. It has no test yet.
