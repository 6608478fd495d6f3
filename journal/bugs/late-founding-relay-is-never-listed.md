# late-founding-relay-is-never-listed

Found by a model tester. Line numbers are those of 5404910.

- Promises: O1, O3, docs/directory.md ("Founding relays count, but are never refused"). Medium severity, plain use.
- Trigger: the host names of 10 founding relays resolve into one public /24, and two start after the validators have unlisted them.
- Expected: all 24 relays become active.
- Actual: 22 do. The two log "the address prefix already has 8 relays".
- Runs: 3 of 3. The control (literal addresses) holds.
- Cause: validator/src/reachability/table.rs:141 exempts a relay only if it has the validator's vote at its first probe.
- Same code: a relay of 0.1.0 that is upgraded later than the validators, although CHANGELOG.md says that registered relays stay.

Fix: a founder at its founding address is exempt at its first probe. Test: `accepts_an_unlisted_founder_in_a_full_prefix`.

A later relay of 0.1.0 whose host name resolves into a full prefix is still refused once it was unlisted. Exempting every relay that was
ever listed would let a host name move into a full prefix at each restart of a validator.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
