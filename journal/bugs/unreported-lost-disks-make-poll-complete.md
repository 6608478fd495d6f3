# Lost disks on a quiet network made a poll complete

**Found by** a model tester, on real processes.

**Symptom.** Two holders restarted without `state/` while three were down, and `receive` exited with 0.

**Cause.** A new store counted as intact unless a peer had a fragment or most peers were unreachable. A restored one always did.

**Fix.** `relay init` marks the first store, so any other new one is a loss. Peers remember a store's version, which reveals a rollback.

**Cost.** See [absent holders](../absent-holders.md).

**Test.** `only_the_first_store_of_a_relay_has_no_loss`, `a_loss_is_reported_until_it_is_repaired_however_often_the_relays_restart`.
