# pending-message-is-reported-missing

- Found by: a model developer's check of a recorded history with faults, seed 826.
- Symptom: A long message waited eight epochs for tokens. Its recipient reported it as `missing`, although later headers said that it was pending. It then arrived.
- Cause: A gap without a statement of its save became due when the message after it expired, whatever newer headers said.
- Fix: A header lists the numbers of its sender's pending messages, and those that they skip. Each number of a gap is due only when the last header that lists it expires, or once it is stated as saved.
- Cost: 8 bytes of padding per range. If such a message is then saved and lost, and its sender writes nothing more or has an older pending one, the report comes when that header expires.
- Tests, in `conversation_logs`: `a_message_is_not_missing_while_its_sender_states_that_it_is_pending` and `two_messages_that_stay_pending_beyond_the_retention_are_not_missing`, which failed
  without the fix, `the_number_that_a_pending_message_skips_is_not_missing`, and the seeded `exactly_the_lost_messages_among_pending_ones_are_missing`.
- Failed attempt: using `saved_sequence` alone. It identifies only the oldest pending message.

## Open: a silent sender

`a_pending_message_of_a_silent_sender_is_not_missing` is expected to fail. After its last header, one sender stays offline. Another saves the message, which the relays lose, and then
goes offline. The recipient observes the same in both cases, and must report the second, so no rule is right for both.
A header whose ranges leave no padding names only the oldest pending message. Reserving room would displace confirmations or cost a token.
