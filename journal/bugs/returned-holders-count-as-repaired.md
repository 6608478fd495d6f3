# Returned holders counted as repaired

**Found by** a model tester, on real processes.

**Symptom.** A recipient whose directory preceded the return of five unrepaired holders got exit 0 and no message.

**Cause.** A relay extended its repair time past the departures of members that were active again.

**Fix.** The extension stops at every unconfirmed departure. If a later departure is confirmed, such a recipient is in the
[case of an old directory](partitioned-recipient-gets-complete-poll.md).

**Cost.** By rounding, a confirmed departure up to 22 s before such a one counts as unconfirmed until the next confirmation.

**Test.** `a_return_does_not_extend_the_repair_time_past_an_unconfirmed_departure`.
