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

**Still open.** There is no report if each remaining holder restarts at the deciding departure or has used its two reports, and a later
change replaces the time. `possible_holders::a_poll_is_incomplete_after_staggered_departures_without_repair` has no report, and is expected to fail.
Not tried: a limit and a directory field of their own for reports, which would remove the last two causes.
