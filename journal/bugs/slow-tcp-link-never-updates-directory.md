# slow-tcp-link-never-updates-directory

- Found by: a model tester, in the fix for interrupted downloads.
- Symptom: With `--tcp-only` at 10 kbit/s, three `receive` commands each downloaded 27 kB and did not complete an update of 9 kB. UDP works, and so does TCP at 12 kbit/s.
- Cause: Not traced. Guesses: other dials fill the link, or a timeout of the first page is taken for a guard of 0.2.0.
- Fix: Open, not attempted.
- Test: `three_polls_complete_a_directory_update_over_tcp_at_10_kbit_per_second` is expected to fail. That it has the same cause is not shown.
