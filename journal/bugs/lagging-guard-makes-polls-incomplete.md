# One lagging guard made polls incomplete for an hour

- Found by: a model review of the [fix for partitions](partitioned-recipient-gets-complete-poll.md).
- Symptom: on a healthy large network, `receive` exited with 3 and said that too few relays had answered, although all had.
- Cause: a directory was overdue after 105 s, but other guards were asked for a newer one only after 60 intervals.
- Fix: a `Full` or `Immediate` poll whose directory is still overdue after the update from its guard asks that guard's spare. The warning names the directory.
- Rejected: an earlier comparison at the send guards, which would show both of them the time of each poll. A guard can already cause a connection to its spare, by being late.
- Cost: one more connection per such poll, also throughout an outage of the validators, and up to a quarter of the timeout if no spare responds. Routine polls and followers still compare only after 60 intervals. An overdue directory gives them no `retry_deadline`.
- Tests: `a_poll_is_complete_although_the_directory_of_its_guard_lags_by_three_minutes`, `a_device_that_was_only_offline_asks_no_other_guard_for_the_directory`.
- Open: the spare can lag too. `a_poll_is_complete_although_its_guard_and_the_spare_lag` is expected to fail.
