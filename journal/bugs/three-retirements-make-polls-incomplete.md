# Orderly retirements made polls incomplete

**Found by** a model tester, on real processes.

**Symptom.** Every poll exited with 3 for 7.6 epochs, although nothing was missing.

**Cause.** The directory did not show a completed hand-over.

**Fix.** After its hand-over, the relay signs `CompleteHandOver`, which withdraws its onion key, and exits once the directory shows
that. The draw leaves such a relay out of `Placement::members`, so no client or relay needs a rule of its own. `paid_members` still has it.

**Cost.** A ledger action in version 3 of the rules, and one more directory version before the relay exits. A relay that states a
hand-over falsely is one of the n − k losses.

**Tests.** `relay_operation::a_poll_is_complete_after_three_holders_have_retired`, which was expected to fail, and
`a_hand_over_ends_a_relays_memberships_but_not_its_pay`. Three end-to-end tests that accepted exit code 0 or 3 now expect one.
