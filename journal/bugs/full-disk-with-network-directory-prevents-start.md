# A full disk with a newer `network.directory` prevented a relay's start

**Found by** a model tester, on real processes.

**Symptom.** `relay run` and `relay claim` exited with "No space left on device".

**Cause.** That directory reached the node only through the cache file, whose write had to succeed.

**Fix.** The node gets it in memory, and a failed write is a warning.

**Cost.** None.

**Test.** `a_relay_starts_with_a_network_directory_that_it_cannot_cache`.
