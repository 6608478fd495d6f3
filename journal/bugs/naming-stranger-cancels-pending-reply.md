# naming-stranger-cancels-pending-reply

- Found by: a model tester.
- Symptom: Replies to a stranger failed or stayed unconfirmed.
- Cause: The merge deleted its outbox and log.
- Fix: The contact takes over both.
- Test: `moves::the_replies_to_a_stranger_are_sent_and_confirmed_after_it_gets_an_existing_name`, which failed without the fix.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
