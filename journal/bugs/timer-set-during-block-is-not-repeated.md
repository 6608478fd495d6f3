# A timer that is set during a block is not repeated

- **Found by:** A tester (a model), with the script `timer-set-during-block-is-not-repeated`.
- **Symptom:** A contact discarded a timer during a block, or lost it by a restore. Its later texts had no timer, and it was not sent again.
- **Cause:** A saved and unconfirmed instruction counted as in transit while its epoch was retained.
- **Fix:** A sign that the peer lacks the value makes it due, unless its instruction is still in the outbox.
- **Cost:** A text that crosses the instruction costs a token for a repeat.
- **Test:** `a_timer_that_a_block_or_a_restore_has_discarded_is_repeated`.
