# localnet-ready-with-orphaned-nodes

Found by a model tester. Line numbers are those of 5404910.

- Promise: C1. Low severity, an ordinary fault.
- Trigger: `localnet start` is ended by SIGKILL, and started again.
- Expected: it fails, or controls the nodes. Actual: it prints `ready` although its children exit, overwrites the pids in `nodes.json`,
  and exits with 0 on SIGTERM while all 29 nodes keep running.
- Runs: 3 of 3. The control holds.
- Cause: the children outlive their parent (crates/gullwing/src/localnet.rs:65), and line 134 checks them only after a failed `/health`.

Fix: the start fails, before it changes `nodes.json`, if a node's data directory is locked. Test:
`refuses_to_start_while_a_node_of_an_earlier_start_runs`.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
