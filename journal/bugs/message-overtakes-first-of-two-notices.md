# message-overtakes-first-of-two-notices

- Found by: a model developer, in a recorded history.
- Symptom: After a contact's two moves, `receive` printed two of its messages under a stranger's name. The history had the right name later.
- Cause: An envelope proves only the latest move. Until the first notice is opened, nothing connects its sender to the contact.
- Open: no fix was attempted. The message would have to be withheld until a complete poll, or carry a proof of every move.
- Test: `conversation_logs::a_message_that_overtakes_the_first_of_two_notices_is_reported_under_its_senders_name`, which is expected to fail.
