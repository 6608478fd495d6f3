# corrected-clock-withdraws-new-message

Found by a model tester at 9c5ab75e. Promises: T1, and G3 and B13 for a removal.

- Trigger: a conversation has a timer of 1 hour. Alice's device was off for 2 days, and starts with the time of its shutdown. She runs
  `send` without a network. The network returns, NTP sets the clock, and she runs `receive`.
- Expected: the message is sent, because an unsaved one is withdrawn only after a day. Actual: it is erased unsent. It arrives if the
  clock stays slow.
- Likewise, an offline `group remove` with a clock that is 1 hour slow, and is set right before `receive`, hides what the removed member
  wrote in that hour from the administrator and from other members.
- Cause: `Corrections::take` counts the clock's step as elapsed time.

Fix: a reading has the [time since boot](../checked-time.md#the-boot-clock), which gives its true age. Cost: 25 bytes per reading.

Tests: `a_slow_clock_that_is_set_right_withdraws_no_new_message` and `an_offline_removal_hides_no_earlier_message_after_a_slow_clock_is_set_right`.

After a reboot, and on systems other than Linux and Android, the stored readings are those of a right clock that was offline for 2 days. Both times are then
[those of the check](../checked-time.md#without-the-boot-clock). Each test has a variant `at_a_reboot`, and
`an_offline_removal_hides_the_later_messages_from_its_time_or_else_from_its_check` shows the cost.
