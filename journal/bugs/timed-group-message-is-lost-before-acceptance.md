# timed-group-message-is-lost-before-acceptance

- Found by: a model tester.
- Symptom: An invitee that accepted over a day after its poll was never shown a message with a timer.
- Cause: A withheld message expired with its timer, or after a day, although a timer starts at the delivery.
- Fix: A group's message waits 40 days, with or without a timer.
- Cost: it stays on an invitee's device for that long, unless the invitee declines or deletes the group. No backup has it.
- Test: `group_delivery::the_timer_of_a_message_to_an_invitee_starts_at_the_acceptance`.
