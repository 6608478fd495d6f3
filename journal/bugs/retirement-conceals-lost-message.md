# Fixed: Two retirements erased the evidence of a lost message

- **Found by:** A model tester, on real processes.
- **Symptom:** Three holders restarted without `state/` and the other two retired. `receive` then exited with 0 and reported nothing.
- **Cause:** A hand-over gave an envelope up without counting the members that report a loss. Its fragments were all that kept the group from confirming those losses.
- **Fix:** Those members count as possible holders when a retiring relay decides whether it has a sole copy.
- **Cost:** Such a relay retires only when the epoch expires.
- **Test:** `the_last_holders_do_not_retire_beside_unconfirmed_losses` fails without the fix.
