# message-after-joining-reaches-only-administrator

- Found by: a model tester.
- Symptom: A message that was written before the administrator had answered the acceptance reached only her, and looked complete.
- Cause: Its copies were fixed at the send, from an empty list.
- Fix: The entry stays `pending`, and gets the other copies with the whole list. Their ids derive from a stored seed, so a restore sends no duplicate.
- Cost: the sender must poll once more. `send` reports only the copies that exist. A timer starts with the last copy, so the entry can stay for a day.
- Test: `group_delivery::a_message_that_is_written_just_after_joining_reaches_every_member_once`, `the_timer_of_a_message_that_is_written_just_after_joining_starts_with_its_last_copy`.
