# offline-removal-with-slow-clock-discards-messages

Found by a model tester at 9c5ab75e. Promises: G3, B13.

- Trigger: Dave saves four group messages. The administrator, whose clock is 1 hour slow, runs `group remove` for him without a network.
  The network returns, and she runs `receive`.
- Expected: she sees the four messages. Actual: she sees none, and no `missing`. A `send` before the `receive` avoids it.
- Cause: the round withholds the messages by the uncorrected `removed_at`. The correction follows the round, and did not decide
  their admission again.

Fix: a corrected choice requests a synchronization of the groups, which releases what is now admitted. Correcting before the round
would not do, because a routine poll fetches before the check. Cost: one synchronization per correction.

Test: `an_offline_removal_by_a_slow_clock_hides_no_earlier_message`.

A clock that is also set right between the removal and the check is the case of [corrected-clock-withdraws-new-message](corrected-clock-withdraws-new-message.md).
