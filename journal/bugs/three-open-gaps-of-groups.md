# Three gaps of groups (open)

A model tester showed each on real processes. The causes come from reading, and no fix was tried.

| Symptom | Cause | Test that is expected to fail |
| --- | --- | --- |
| What a member wrote between two memberships is shown, if `group add` was the administrator's first connection since | The membership starts at the proven time, which in a new process is that of its cached directory. A provisional time, as for a removal, should fix it | `an_addition_by_a_new_process_shows_no_message_from_between_two_memberships` |
| A copy's message has no `may_be_forged` at an unnamed member that never gets the genuine one with its number | Such a member gets no statement, and a header vouches only by numbers | `the_message_of_a_copy_is_flagged_for_a_member_that_lacks_the_genuine_one` |
| A member that has lost the report of a [withheld route](../listed-routes.md#redacted-routes), by an old disk or a block and removal, keeps its copies `pending` until that member writes | The report is sent once, and its recipient has no route by which to ask | `a_member_that_has_lost_the_report_of_a_withheld_route_is_told_again` |
