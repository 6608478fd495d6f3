# Staggered departures without repair hid a message

**Found by** a model tester, on real processes.

**Symptom.** `receive` exited with 0 without a saved message.

**Cause.** A departure counted as repaired after 5 minutes.

**Fix.** Unless the last k holders leave within 5 minutes, which clients see, the last one outlives the envelope's fall below k indexes.
It then signs `ReportStrandedFragments`, which sets `updated_at` in its entry. A client relates that time to the groups in which another
member had just left. Its poll then needs the reporter's response.

**Rejected.** Counting every departure makes nearly all polls of old epochs incomplete under ordinary churn. Survivors of a partition
cannot tell a hidden message from an empty group. A list of groups in the directory needs a new format, and grows most in a mass failure.

**Cost.** A report names no group, and an address change looks the same. Either can make polls incomplete in the relay's groups that
had a departure in the 5 minutes before and have k inactive members: by calculation 4% of them at 5% churn an hour. A relay can report
twice per epoch.

**Tests.** `a_poll_after_staggered_departures_is_complete_only_if_they_were_repaired` and
`reports_a_stranded_envelope_only_if_its_holders_left_apart_without_a_repair`.

**Second fix.** There was no report if each remaining holder restarted or had used its two reports, and a later change replaced the time.
A departure now counts as repaired only once the members confirm it, in every `FetchEnd`: see [repair times](../../docs/replication.md#repair-times).

**Its cost.** A file of about 4 kB, a round in each empty group after a departure, and up to 40 ms of CPU per changed directory.
A group's polls are incomplete from its k-th departure on while any of its envelopes cannot be repaired, and until expiry if those members stay away.

A whole timestamp in `FetchEnd` exceeded the shortest layer and raised a follower's bytes by a third, so it has 15 bits.

**Its tests.** `a_poll_is_incomplete_after_staggered_departures_without_repair`,
`the_first_poll_receives_from_running_holders_that_were_unlisted_apart_without_repair`, and the module `repair_times`.

**Third fix.** If repair was blocked and a listed holder had lost its disk, n − k departures left what looked like an abandoned seal, and were
confirmed. Such a holder now counts as absent, and the reports are gone: see [complete polls](../complete-polls.md).
