# gap-search-is-left-to-next-poll

- Found by: a model developer, whose change shifted the random sequence of two tests.
- Symptom: With two mailboxes, the complete poll that revealed a gap reported no `missing` message. The next one did.
- Cause, partly traced: The second search is incomplete unless its random deferral is short.
- Open, and no fix was tried. `the_poll_that_reveals_a_gap_reports_it_with_two_mailboxes` is expected to fail. The two tests now collect the reports of two polls.
