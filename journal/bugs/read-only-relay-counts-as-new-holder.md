# A fragment in memory counted as handed over

A model tester found that a retiring holder exited although the new holder had a read-only disk.

**Cause.** Digests, listings and probes included a fragment before its commit, and after a failed one.

**Fix.** A fragment joins its inventory when its commit succeeds.

**Test.** `a_fragment_whose_commit_fails_is_not_handed_over`, which failed without the fix.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
