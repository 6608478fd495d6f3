# localnet-ready-without-token-key

Found by a model tester. Line numbers are those of 5404910.

- Promise: C1. Low severity, plain use. Needs libfaketime.
- Trigger: a local network is resumed after 10 days, and `init` follows `ready` at once.
- Expected: it gets tokens. Actual: exit code 1, "the voucher's issuer has no token key for epoch 10".
- Runs: 3 of 3. The control (3 days) holds.
- Cause: crates/gullwing/src/localnet.rs:125 waits for the issuer's escrow, and not for the directory version that lists the key.

Fix: `ready` waits until every relay has a directory that lists a valid key. Test:
`is_ready_after_the_expiry_of_every_token_key_only_once_the_relays_list_a_new_one`.

Cost: `localnet` is ready later.
