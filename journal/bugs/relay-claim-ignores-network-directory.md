# relay-claim-ignores-network-directory

Found by a model tester. Line numbers are those of 5404910.

- Promise: O17, L2. Trigger: a stopped relay knows no live validator or relay, and gets a current `network.directory`.
- Actual: `relay claim` never reaches the ledger, and the window closes. 0 of 3 receipts are paid.
- Runs: 2 of 2. Control, with `relay run` for 3 s first: 3 of 3 are paid.
- Cause: only `run_relay` imports the file (relay/src/data_directory.rs:125; crates/gullwing/src/cli/relay.rs:96).

Opening a relay now imports the file, for every command. It has no cost. Test:
`relay_claim_imports_the_network_directory_while_the_metrics_port_is_in_use`, which was not run without the fix.
