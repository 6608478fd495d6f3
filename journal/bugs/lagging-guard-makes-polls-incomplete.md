# One lagging guard made polls incomplete for an hour

- Found by: a model review of the [fix for partitions](partitioned-recipient-gets-complete-poll.md).
- Symptom: on a healthy large network, `receive` exited with 3 and said that too few relays had answered, although all had.
- Cause: a directory was overdue after 105 s, but other guards were asked for a newer one only after 60 intervals.
- Fix: a `Full` or `Immediate` poll whose directory is still overdue after the update from its guard asks that guard's spare. The warning names the directory.
- Rejected: an earlier comparison at the send guards, which would show both of them the time of each poll. A guard can already cause a connection to its spare, by being late.
- Cost: one more connection per such poll, also throughout an outage of the validators, and up to a quarter of the timeout if no spare responds. Routine polls and followers still compare only after 60 intervals. An overdue directory gives them no `retry_deadline`.
- Tests: `a_poll_is_complete_although_the_directory_of_its_guard_lags_by_three_minutes`, `a_device_that_was_only_offline_asks_no_other_guard_for_the_directory`.

## The spare lags too

- Fix: the poll asks a second spare, and the next poll with the same version asks the sample's other two guards.
- Cost: during an outage of the validators, each such poll makes two further connections instead of one, and one write. Each of the four spares sees the time of every second poll.
- Tests: `a_poll_is_complete_although_its_guard_and_the_spare_lag`, `two_polls_find_the_current_directory_at_any_guard_of_the_sample`.
- Limit: with three lagging guards one poll is incomplete, and with five all are. That answer is true, and the poll still delivers (`a_poll_whose_guards_all_lag_delivers_and_names_the_directory_as_its_doubt`). Whatever number of guards a poll asks, their lag looks like a partition, in which it must be incomplete.

## Why honest guards lagged

- Found by: a model that looked for the source of the lag.
- Symptom: of ten real relays that could not connect to the validators, five served a directory of 122 to 143 s within 7 minutes. It is overdue after 105 s.
- Cause: such a relay asks its peers with a backoff that restarts with each version, and so had reached a minute when the next was due. It also served that version only once its call to the validators had ended.
- Fix: a relay estimates when its version was published. Once the next is 15 s late, it asks its peers with a new backoff, whatever its call to the validators does. The same run then had at most 81 s.
- Cost: one more series of searches, of up to eight connections each while peers respond, for each late version.
- Test: `guards_that_reach_no_validator_serve_each_directory_version_in_time`. The lag is 70 s without the fix, and 20 s with it. Other simulations omit these searches, which is why none had shown it.
- Not fixed, by choice: guards that withhold the directory, or are partitioned from all who have it. Asking all four spares would pass over three or four of them, but show every spare the time of every poll during an outage of the validators.
