# After a block, one end lacks the timer until it has written (open)

- **Found by:** The model-based test of conversations, seed 193. Not shown on separate processes.
- **Symptom:** Bob set a timer, and Gusta fetched it while she had blocked him. After the unblocking he listed the timer and she did not, so her next
  message had none.
- **Cause:** A block discards the instruction. [Its repeat](timer-set-during-block-is-not-repeated.md) needs a text that shows the other timer.
- **Fix:** None tried. The blocker could keep the last setting and apply it at the unblocking, which would send nothing.
- **Test:** `a_timer_that_is_fetched_during_a_block_applies_before_the_next_message` is expected to fail.
