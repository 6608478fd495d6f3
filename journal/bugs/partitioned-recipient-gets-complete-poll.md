# A recipient without a current directory got a complete poll

**Found by** a model tester, on real processes.

**Symptom.** A sender on the validators' side of a partition saved at relays beyond the recipient's list. `receive` exited with 0 and printed nothing.

**Cause.** A stale directory made no poll incomplete if the guards agreed with it.

**Fix.** A poll is incomplete if the next directory version was 45 s overdue at its start, an open address accepted puts after it, and that phase has min(k, n − k + 1) active relays
that are not members. Reports of missing messages continue, so that an outage of the validators does not stop them.

**Cost.** The client cannot distinguish that partition from an outage of the validators. If a phase has at least k more relays than a list, `receive` exits with 3 during both.

**Rejected.** The guard's list of silent relays as evidence of a partition: a receive guard knows only of the relays to which it has forwarded.

**First attempt.** The threshold was that of a stale directory, 60 intervals, which left a gap of an hour.

**Second fix.** Every directory is somewhat old, so no threshold at the recipient closes the first 105 s. The sender now recomputes each
version that is not yet overdue, prefers relays that all of them lead to, and otherwise reports the save only once they are overdue.

**Its cost.** A send that needs three relays which joined the list in the last 105 s is `pending` for the rest of that time, although the
message can be received. The wait ends at the put cutoff, which matters only with epochs of minutes.

**Third fix.** Relays can also join or return on the validators' side, so the count of active relays in an old directory proves nothing, and is no longer a condition.
A recipient whose whole list answers sees exactly what it sees in an outage of the validators, so a poll is complete in both or in neither.
A sender cannot wait either, since that directory can have any age.

**Its cost.** On small networks too, `receive` delivers but exits with 3 from 105 s after the last directory version until the validators return.

**Tests.** `possible_holders::a_poll_with_a_stale_directory_is_incomplete_if_other_relays_may_be_on_the_list`,
`a_poll_is_incomplete_in_a_partition_of_a_small_network_that_has_grown`,
`a_poll_is_incomplete_just_after_a_partition_from_the_validators`, `a_poll_is_incomplete_in_a_partition_that_is_younger_than_a_directory_interval`
and `a_send_after_growth_is_prompt_and_visible_with_the_previous_directory`.

The third fix made `delivers_a_pending_send_once_after_a_restart_and_a_rollover` fail in some runs: its outage of the validators lasted 30 to 50 s, on either side
of the threshold. One test now stays below it and requires exit code 0, and another exceeds it and requires 3.
In ten runs, nine of them at a load of about 100 on 32 cores, the first test's outage lasted 23 to 30 s of the 46 allowed. Up to 24 s of that are fixed waits.
