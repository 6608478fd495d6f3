# With 4-of-6 coding, a partitioned poll was complete

- Found by: a model tester.
- Symptom: with three relays beyond the list and an overdue directory, `receive` exited with 0 without a message that those three and three unreachable members held.
- Cause: an overdue directory counted only with k relays beyond the list. A poll tolerates k − 1 silent members, so n − k + 1 suffice.
- Fix: the threshold is min(k, n − k + 1).
- Cost: none with the default coding. With a higher rate, slightly smaller networks have incomplete polls during an outage of the validators.
- Test: `a_poll_with_an_overdue_directory_is_incomplete_if_three_of_six_holders_may_be_beyond_the_list`.
