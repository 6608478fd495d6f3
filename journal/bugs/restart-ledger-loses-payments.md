# Open: a payment that a restart undoes is not made again

- **Found by:** A model tester, by reading. A model developer reproduced it with the claim worker, its store and one validator.
- **Symptom:** The restarted ledger opens the key's claim window again, the relay claims nothing, and the escrow goes to the treasury.
- **Cause:** A relay erases a key's receipts when the key has settled. Only claims that had passed their audit in the backup are paid again.
- **Test:** `pays_a_relay_again_after_the_loss_of_the_blocks_that_paid_it`, expected to fail.

A restart can go back to the start of the term, so receipts would have to stay until the next resharing. That was assessed on paper only. It keeps manifests for up
to 26 epochs instead of 19, and a retired relay would have to run `relay claim` again. The audit also needs the placement history of that epoch, which the imported
directory has pruned, so the restart block would have to merge two directories. The validators can `grant` the amount from the treasury, which received it.

Cost: None: the bug is open.
