# message-overtakes-first-of-two-notices

- Found by: a model developer, in a recorded history.
- Symptom: After a contact's two moves, `receive` printed two of its messages under a stranger's name. The history had the right name later.
- Also found by a model tester: after crossed moves with three unsent notices, the message stayed with the stranger and no reply confirmed it.
- Cause: An envelope proved only the latest move. Until the first notice was opened, nothing connected its sender to the contact.
- Fix: A message proves the earlier unacknowledged moves in its padding, with the effect of their repeated notices. Cost: 80 bytes per move, which displace all but three acknowledged ranges, and one key agreement each. Earlier releases ignore the padding.
- Failed attempt: applying only the proofs after the last visit to the contact's mailbox made the notices of a move there and back a `conflict`.
- Second fix: A last envelope with more than about 900 bytes of text has no room. So each notice proves the earlier moves too, and a message first saves the queued notices of earlier moves. Cost: after two unacknowledged moves, the first send of an epoch takes one more put per notice.
- Test: in `conversation_logs`, `a_message_that_overtakes_the_first_of_two_notices_is_reported_under_its_senders_name`, `a_message_proves_all_unacknowledged_moves`, `a_full_envelope_that_overtakes_the_first_of_two_notices_is_reported_under_its_senders_name` and `a_full_envelope_is_saved_after_the_queued_notices_of_earlier_moves`.
- Open: a sender whose tokens suffice only for the message. Spending them on the notices would prevent its delivery. `a_full_envelope_without_tokens_for_its_notices_is_reported_under_its_senders_name` is expected to fail.
- Why it stays open: the sender does not know which of its unacknowledged mailboxes the recipient has, and one that the recipient has seen it leave must authenticate nothing. So it needs a MAC for each, and a full envelope has no byte left. A smaller body would cost every long message more tokens, and no fixed size covers every number of moves. Naming the first mailbox in place of the last would fail for a recipient that lacks only the last notice. Sending MACs without their keys would fit five, but the recipient would have to try every contact on each stranger's envelope. That was not built.
