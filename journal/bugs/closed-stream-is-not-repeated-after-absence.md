# closed-stream-is-not-repeated-after-absence

- Found by: a model reviewer, and confirmed on the scripted network.
- Symptom: A message stayed `expired` although both sides had returned within 30 days, if it was saved before the upgrade to streams, or in a conversation that `contact add` had merged.
- Cause: Only the last stream had the 30 days. Every other was taken for one that a restore had closed.
- Fix: A restore, a recovery or the detection of a copy marks the streams that it leaves, and only those have the short window.
- Tests: `absences::an_expired_message_of_a_merged_conversation_is_repeated` and `waiting_envelopes::an_expired_message_of_the_stream_from_before_the_upgrade_is_repeated`, which failed without the fix.
- Cost: No earlier build marked its restores. For 38 days after one, the recipient's thief can request messages that only the sender's lost copy had as confirmed.
