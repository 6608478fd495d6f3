# group-backlog-is-shuffled

- Found by: a model tester.
- Symptom: After any time offline, a group's messages were listed by sender, so answers preceded their questions.
- Cause: The history followed the order of the fetch, which is random, except within one conversation.
- Fix: The messages of one backlog share a commit number, which leaves their order to their timestamps. A complete poll, or an hour, ends a backlog.
- Cost: two reads per received message. A sender can choose its place within one backlog.
- Test: `group_delivery::a_backlog_is_listed_in_the_order_of_writing_and_a_later_poll_follows_it`.
