# outbox-overtakes-waiting-move-notice

- Found by: a model tester.
- Symptom: The `receive` that reported a move first sent the outbox to the old mailbox, where the lost phone read it.
- Cause: A poll retried the outbox beside its fetch.
- Fix: The retry follows the fetch, or half of the timeout. A follower polls after an outage, for at most 10 s. An automatic repeat is withdrawn at a key change. Cost: a pending message is saved that much later.
- Test: `outbox::the_outbox_does_not_overtake_a_waiting_move_notice`, `a_queued_automatic_repeat_is_not_sent_to_new_keys`.
