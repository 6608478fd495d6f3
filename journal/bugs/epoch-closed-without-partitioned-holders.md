# An epoch was closed without its partitioned holders

**Found by** a model tester, on real processes.

**Symptom.** A message saved in the seventh epoch of a partition was never delivered, and polls exited with 0.

**Cause.** The window of put candidates ignored that an issuer publishes each key one epoch ahead.

**Fix.** The window starts one epoch earlier. The added members are unpaid unless they are listed again, so stored blocks replay unchanged.

**Test.** `possible_holders::keeps_an_epoch_open_for_holders_that_left_when_its_oldest_valid_key_was_published`.

**Cost.** Polls ask more relays, and those may be unpaid.
