# incomplete-poll-updates-last-complete-poll

- Found by: a model tester, on real processes.
- Symptom: `status` named a `receive` as the last complete poll, although it had exited with 3 for an overdue directory.
- Cause: The time was stored with the reports of missing messages, which do not wait for a current directory.
- Fix: Neither a poll nor a follower stores it while an overdue directory may hide holders.
- Cost: On a large network, that time stands still during an outage of the validators.
- Test: `delivery::the_status_records_no_complete_poll_while_the_directory_is_overdue`, which failed without the fix.
