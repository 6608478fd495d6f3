# backlog-is-never-confirmed

- Found by: a model tester.
- Symptom: A reply confirmed about 200 of a backlog of 6,000 messages.
- Cause: The log forgot ranges above 1,024, and the holes kept the others from joining.
- Fix: The ranges are a record of their own, which is rewritten in batches and holds 65,536. Cost: one more row per received message.
- Test: `conversation_logs::a_reply_confirms_a_backlog_that_had_more_than_1024_gaps`.
