# second-timer-setting-keeps-fast-clock

Found by a model tester at 9c5ab75e. Promise: T4.

- Trigger: Alice's clock is a day fast. She runs `timer set` twice without a network, and then `receive`. Minutes later Bob, who has not
  polled, sets another timer. Both poll.
- Expected: both have Bob's timer. Actual: they keep different ones. A single offline setting passes.
- Cause: the second setting's `min_time` was 1 ms after the first's uncorrected time, so its correction kept the clock's error.
  `merge_setting` then ranked it differently at the two ends.

Fix: `Corrections::take` goes through the readings in the order of time, and a `min_time` follows the correction of the time that it
replaces. No cost.

Test: `a_later_timer_outranks_several_offline_settings_by_a_fast_clock`.
