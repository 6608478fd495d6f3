# A partition that healed during a poll made it complete

- Found by: a model tester.
- Symptom: `receive` exited with 0 without a saved message, if a partition from the validators healed while it retried the outbox.
- Cause: the poll tested whether the directory at its end was overdue, not the one with which it had listed the mailbox.
- Fix: the listing records that in its report. A poll with an overdue directory serves no concurrent `Full` or `Immediate` poll.
- Cost: such polls are not merged while the directory is overdue.
- Test: `a_directory_that_arrives_after_the_listing_does_not_make_the_poll_complete`.

The fix changed the sequence of random numbers, and so showed that `a_resend_after_a_move_hides_no_missing_message` and
`a_failed_resend_after_a_key_change_delays_no_missing_report` depended on a short random deferral. See `gap-search-is-left-to-next-poll`.
