# A killed send gave each holder two indexes, and their restart then blocked repair

**Found by** a tester (a model), on the real programs.

**How it showed.** `send` got SIGKILL during its puts, one of its relays left, and the retry saved the message. All five holders then had
two indexes. After their restart some envelopes were never repaired, and four departures lost the message (M4).

**Causes.**

1. The sender stored its assignments only at the end of an attempt. A retry after a kill, or a concurrent attempt, assigned the indexes by its own ranking.
2. A relay counted for the fragment that it stored first, but after a start for the one in the lower slot. A relocation or a transient read
   error changed its index too. The other holders' grants then barred it from helping.
3. Found by reading: a retry without an unused relay gave the first missing index to a relay whose own put it had not yet repeated, and so shifted every index.

**Fix.** A sender reads, extends and stores the assignments in one transaction before it submits their puts. An attempt whose seal is no longer stored
starts again. A second index is assigned only after every relay has been offered its own. A relay writes a sequence number into a second fragment's
slot, and one function selects the counted fragment from the slots' contents.

**Tests.** In the client's `failover.rs`, the three whose names end in `no_relay_a_second_index`. In the relay's `disk_faults.rs`,
`the_first_of_two_indexes_counts_*` and `the_index_with_grants_counts_in_slots_of_an_earlier_release`.

**Cost.** One more commit of the client's store before an attempt's first puts, and one for each batch of substitutes. Each rewrites the message's
sealed fragments. A client whose store cannot be written makes no puts. A relay's start reads both slots of each token with two fragments. None of this was measured.

**Wrong guesses.** The first test of concurrent attempts varied the guard's report, and passed without the fix. It now varies the directory.
