# A failed synchronization could keep a deleted fragment on disk

A model's review of the code predicted it, for a failed `fdatasync`, a restart and a power loss.

**Cause.** The new process saw zeros that existed only in the page cache, and the index file then listed the slot as
empty.

**Fix.** A start writes the empty slots of each region without a summary again.

**Cost.** After a crash, a start writes up to about 176 MB. Without an index file it writes every free slot.

**Test.** `an_erasure_survives_a_failed_sync_a_restart_and_a_power_loss`.
Three earlier versions of it passed without the fix.
