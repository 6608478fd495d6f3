# Two envelopes of a token hid each other's missing indexes

It was a documented limit. A model tester showed that the second envelope stayed at three indexes, and was lost with the
next departure.

**Cause.** Digests and listings named tokens only. The simulator's `check_repairs` pooled the envelopes too.

**Fix.** Both include an envelope tag, and the scan counts per envelope. The tag is the start of `private_hash`, so a
start computes no further hash. The checker no longer pools.

**Cost.** Replication wire version 3, 94 instead of 128 entries per listing, 8 more bytes of memory per slot, and one
start without an index file.

**Test.** `a_complete_envelope_does_not_hide_the_missing_indexes_of_another_of_its_token`, which failed without the fix.
