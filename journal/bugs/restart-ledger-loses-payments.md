# A payment that a restart undid was not made again

- **Found by:** A model tester, by reading. A model developer reproduced it on real processes: the relays' credit went from 23 units to 0.
- **Symptom:** The restarted ledger opened the key's claim window again, the relay claimed nothing, and the escrow went to the treasury.
- **Cause:** A relay erases a key's receipts when the key has settled. Nothing outside `state/` recorded the payment.
- **Fix:** Each certified state commits to the unsettled keys, and to each relay's total and retirement. A validator saves those in `credits` before it serves
  the state. The restart block has the newest copy of any member, ends the settlements that had ended, and pays each relay the difference.
- **Rejected on paper:** Relays that keep receipts, or a certificate of their own payment. A retired relay would have to run again, the audit needs pruned
  placements, and a new claim could repeat a fragment that a certificate has paid for.
- **Cost:** One synchronized write of up to 81 bytes per relay for each new key, settlement or retirement, and a hash of that per block. A validator that cannot
  write the file serves no newer state. A restart waits up to 10 s for a silent member. The state header, the snapshot and the restart block each have one more
  field. `ledger claims` omits the claims that lost blocks settled. If their escrow was lost too, the treasury pays before any issuer.
- **Tests:** `pays_a_relay_again_after_the_loss_of_the_blocks_that_paid_it` compares every holding for each pair of backup and lost state, and after a second restart.
  It replaces a test of that name that started a new ledger without a restart block. `a_restart_uses_the_credits_of_the_only_validator_that_has_the_newest` runs four validators,
  and `a_restart_repeats_each_payment_of_the_lost_blocks_once` a whole network.

A model review found that the treasury paid a bond that lost blocks had paid with a returned one. The restart now returns bonds first.
Test: `a_restart_pays_a_bond_with_the_one_that_lost_blocks_returned`.

## Open: a restart without credits

If the blocks were lost under 0.2.0, or every `credits` file is lost with them, no file has the receipts or a certificate of the payment. An honest relay then has
nothing that one without any work lacks, so B16 excludes a fix. The validators can `grant` the amount. `a_restart_without_credits_repeats_a_lost_payment` is expected to fail.

A restart needs a quorum's key shares, which are in the same directory as `credits`. So only a selective restore, or blocks of 0.2.0, lead here.
`docs/committee.md` states the limit, and says to back up that file.
