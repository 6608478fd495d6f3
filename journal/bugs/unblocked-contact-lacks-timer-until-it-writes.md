# After a block, one end lacks the timer until it has written

- **Found by:** The model-based test of conversations, seed 193. Not shown on separate processes.
- **Symptom:** Bob set a timer, and Gusta fetched it while she had blocked him. After the unblocking he listed the timer and she did not, so her next
  message had none.
- **Cause:** A block discards the instruction. [Its repeat](timer-set-during-block-is-not-repeated.md) needs a text that shows the other timer.
- **Fix:** The blocker keeps the last setting, and applies it with its notice at the unblock. It also notes a restore of the blocked contact, and sends
  its timer to a named one after the unblock.
- **Cost:** One record per conversation. Nothing is shown or sent during the block.
- **Tests:** `a_timer_that_is_fetched_during_a_block_applies_before_the_next_message`, `a_contact_that_is_restored_during_its_block_gets_back_the_timer_at_the_unblock`.
- **Bugs of that fix:** A model tester found that `contact unblock` did not print the notice, and that a replaced link inherited the kept setting. Both are fixed
  (`an_unblock_prints_the_timer_that_it_applies`, `the_timer_of_a_blocked_contact_does_not_apply_to_the_link_that_replaces_it`).
