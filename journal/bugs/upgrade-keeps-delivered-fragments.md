# Tombstones of 0.1.0 erased nothing at other relays

It was a documented limit. A model tester showed that two holders that missed a delivery under 0.1.0 kept their
fragments after the upgrade.

**Cause.** Such a tombstone names only a token, and could erase another envelope of a reused one.

**Fix.** It erases an envelope that cannot reach k indexes, even with one at each silent member.

**Limit.** With k or more stale or silent members, the copies stay until the next poll or the expiry, because they could
be an undelivered message.

**Test.** `a_version_1_tombstone_erases_only_an_unrecoverable_envelope_of_its_mailbox`, which failed without the fix.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
