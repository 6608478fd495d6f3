# overdue-directory-causes-false-missing

- Found by: a model, by reading the code. It was reproduced on the scripted network only.
- Symptom: A poll that was incomplete because of an overdue directory reported a message as `missing`, which a later poll delivered.
- Cause: The poll drew its conclusions before it was marked as incomplete.
- Fix: An overdue directory postpones the report of an unexpired gap, as a pending envelope does. Replies still ask the sender to repeat the message.
- Cost: During an outage of the validators, a lost message is reported only when it expires or they return. A follower can then take another hour.
- Failed attempt: Drawing no conclusion at all also stopped those requests, and the reports of expired messages.
- Test: `a_poll_with_an_overdue_directory_reports_no_message_as_missing`. Four tests in `conversation_logs` and one in `delivery` had expected a report from such a poll, and now publish a directory before it.
