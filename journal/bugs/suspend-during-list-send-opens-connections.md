# suspend-during-list-send-opens-connections

- Found by: a model tester.
- Symptom: A suspended client opened connections.
- Cause: A refill of tokens started after the call had been cancelled.
- Fix: The refill starts before the events are emitted, so a suspension ends it.
- Test: `tokens::a_send_to_a_list_that_is_interrupted_during_its_redemption_opens_no_connection`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
