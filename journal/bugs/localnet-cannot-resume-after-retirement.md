# localnet-cannot-resume-after-retirement

Found by a model tester. Line numbers are those of 5404910.

- Promise: C1. Medium severity, plain use.
- Trigger: one of the 36 relays has retired. With `--eject`, it was ejected.
- Expected: `localnet start` resumes the network.
- Actual: every later start fails with "relay-0 ended with exit status: 0". After an ejection it does not print `ready`.
- Runs: 3 of 3, and 1 of 1 with `--eject`. The control holds.
- Cause: crates/gullwing/src/localnet.rs:125 and 145 require every founding node to run and be healthy, and else stop all within 300 s.
- Same code: a suspended issuer or a removed validator.

Fix: the start does not wait for a node that the ledger shows as retired, suspended or removed, and a relay may exit with 0. Test:
`resumes_without_a_retired_relay_an_ejected_relay_and_a_suspended_issuer`.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
