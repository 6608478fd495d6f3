# Fixed: The upgrade made polls incomplete after stores that 0.4.0 had repaired

- **Found by:** A model tester, on real processes, in the change that made losses count as absent holders. No release had it.
- **Symptom:** Three members of a group got a new store under 0.4.0, one at a time. After an upgrade in the same epoch, every `receive` exited with 3.
- **Cause:** 0.4.0 dated a new store by the next epoch's opening. No scan confirms a loss that is later than its directory.
- **Fix:** The first directory after the start dates such a loss.
- **Cost:** Each such store needs one confirmation. Four in one group whose epoch is still retained are never confirmed, as with any four losses at once. A model tester showed that in 2 of 2 runs.
- **Open:** 0.4.0 stored only the epoch of a replacement. A repair time from that epoch may precede the loss, so taking it as the confirmation could make a poll complete without a message. `confirms_four_losses_that_an_earlier_release_has_repaired_one_at_a_time` is expected to fail.
- **Test:** `confirms_a_loss_that_an_earlier_release_has_dated_by_the_next_epoch` fails without the fix.
