# A retired relay kept its fragments

A model tester found k shards and the mailbox address of a delivered and expired message in the files of three retired
relays.

**Cause.** The hand-over erased nothing, and `relay claim` ran no expiry.

**Fix.** A relay erases its fragments, without tombstones, when every group is handed over. `relay claim` erases what
has expired.

**Tests.** `a_retired_relay_has_erased_its_fragments`, which failed without the fix, and
`erases_expired_records_while_it_claims_for_a_stopped_relay`.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
