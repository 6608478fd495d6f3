# outbox-flush-causes-false-missing

- Found by: a model tester.
- Symptom: Messages that were saved during a poll were reported as missing.
- Cause: `saved_sequence` was dated by the time of writing, although it is computed at the seal.
- Fix: It is dated by the arrival or the put cutoff, whichever is earlier. An explicit poll that finds a gap is followed by a routine one, which is the cost.
- Test: `conversation_logs::a_message_that_is_saved_during_a_poll_is_not_missing`.
