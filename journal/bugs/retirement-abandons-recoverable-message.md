# A retirement abandoned a recoverable message

A model tester found that two holders logged "every fragment is handed over" and exited while the other three were
unlisted. The message was lost although two of those returned.

**Cause.** Only listed members counted as absent. A token younger than the repair age was abandoned whoever was absent.

**Fix.** A relay keeps a token while the silent members, listed or not, could bring it to k indexes.

**Cost.** An incomplete seal in a group with departed members delays a retirement until its epoch expires. The relay
logs the wait.

**Test.** The seeded `no_index_is_lost_when_holders_retire_during_an_outage_of_the_others`, which failed without the
fix.
