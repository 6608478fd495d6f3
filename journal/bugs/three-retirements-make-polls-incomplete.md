# Orderly retirements make polls incomplete

**Found by** a model tester, on real processes.

**Symptom.** Every poll exited with 3 for 7.6 epochs, although nothing was missing.

**Cause.** The directory does not show a completed hand-over.

**Open.** Designed, but not built for lack of time: after its hand-over, the relay signs a new ledger action that withdraws its onion key, and clients do not count such an entry as a departure. That needs no new directory format.

**Test.** `relay_operation::a_poll_is_complete_after_three_holders_have_retired`, expected to fail.
