# list-send-times-out-despite-progress

- Found by: a model tester, on real processes.
- Symptom: At 64 kbit/s, a send to a list of 60 ended after 30 s with half of its messages pending, although one was saved every second.
- Cause: Only a member's own envelopes restarted its timeout.
- Fix: The members of one send share their progress. Cost: none.
- Test: `slow_links::each_saved_envelope_restarts_the_timeout_of_all_members_of_a_list`.
