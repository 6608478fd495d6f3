# move-splits-long-message

- Found by: a model tester.
- Symptom: A long message that was fetched around a move stayed pending for ever.
- Cause: Parts were keyed by contact, which a move changes.
- Fix: Parts are keyed by the sender's mailbox. The migration joins divided messages. Cost: record version 3.
- Test: `moves::joins_the_parts_of_a_message_that_arrive_on_both_sides_of_a_move`, which failed without the fix.
