# slow-clock-leave-hides-earlier-messages

Found by a model tester at 9c5ab75e. Promises: G3, B13.

- Trigger: Dave saves four group messages and leaves. The administrator's daemon starts with a clock that is 1 hour slow, and fetches
  the leave before the check. That happened in 4 of 12 groups, and in 8 of 8 when one class of her send guards was silent.
- Expected: she and the other members see all four messages. Actual: those that are fetched after the leave stay hidden.
- Cause: `apply_report` in messaging/group_reception.rs took the end of the membership from `Router::now`, and recorded no provisional time.

Fix: a report that can end a membership uses `take_time`, and the correction releases the withheld messages.
Cost: after such a report, new seals wait for the check of the clock.

Test: `a_leave_that_is_fetched_with_a_slow_clock_hides_no_earlier_message`.
