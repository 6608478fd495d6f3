# relay-claim-needs-metrics-port

Found by a model tester. Line numbers are those of 5404910.

- Promises: L2, O10. Low severity, plain use.
- Trigger: after `relay retire`, a new relay runs on the same ports, and the operator runs `relay claim` for the old one.
- Expected: it claims. Actual: exit code 1, "cannot listen on 127.0.0.1:7401".
- Runs: 3 of 3. The control holds.
- Cause: `open_relay` binds the port (relay/src/data_directory.rs:115). `relay claim` holds it for up to 19 epochs and never serves it, so
  `relay status` beside it times out after 10 s.

`relay claim` no longer binds the port. It has no cost. Test:
`relay_claim_imports_the_network_directory_while_the_metrics_port_is_in_use`, which was not run without the fix.
