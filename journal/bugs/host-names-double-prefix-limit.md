# host-names-double-prefix-limit

Found by a model tester. Line numbers are those of 5404910.

- Promise: O3. Medium severity, plain use.
- Trigger: 8 relays in one public /24 advertise host names, and then 8 more advertise literal addresses.
- Expected: 8 are active, as in the opposite order. Actual: 16.
- Cause: the ledger counts only literal addresses (ledger/src/state/limits.rs, `check_prefix`), and validators exempt those
  (validator/src/reachability/table.rs, `check_prefix`).

Fix: a literal address is exempt only in a prefix without host names, which the ledger has counted whole. Test:
`counts_host_names_against_a_literal_address`.

Not a bug: 0.1.0 had no limit, so an upgraded network can list more than 8 relays in one prefix. One with a host name that was unlisted can be refused on
its return while 8 others are there. That is the limit of O3 and docs/directory.md, and 5404910 has the same refusal.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
