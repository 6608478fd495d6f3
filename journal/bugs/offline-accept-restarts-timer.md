# offline-accept-restarts-timer

Found by a model tester at 9c5ab75e. A regression of the provisional times: 0.4.0 passes. Promises: T1, T2.

- Trigger: all clocks are right. Bob has fetched an invitation and a group message with a timer of 1 hour. He runs `group accept`
  without a network, which shows the message, and `receive` 2 hours later.
- Expected: the message is erased. Actual: it gets a whole new timer.
- Cause: `Corrections::take` restarted each `IncomingExpiry` at the check, assuming that this follows within the same poll.

Fix: what a call of the user releases gets a `ReleasedExpiry`, which is corrected from the time of its reading like an `OutgoingExpiry`.
A poll's deliveries still restart, because a step of the clock during the poll would otherwise erase them unread.

Cost: a fast clock delays such an erasure by up to its error. A slow clock that is set right before the check shortens the timer of the
message that was shown, as in [corrected-clock-withdraws-new-message](corrected-clock-withdraws-new-message.md).
From the code only: a poll that is killed between a delivery and its check still restarts that timer later.

Test: `the_timer_of_a_message_that_an_offline_acceptance_shows_is_not_restarted`.
