# message-before-leaving-is-never-shown

- Found by: a model tester.
- Symptom: An invitee accepted, wrote and left between two polls of the administrator, who was shown about half of such messages.
- Cause: An acceptance that was fetched after the leave did not count, and a message needed one.
- Fix: An invitee's message needs no acceptance. What precedes the end of the recipient's own membership is shown too.
- Cost: none.
- Test: `group_delivery::a_message_between_an_acceptance_and_a_leave_is_shown_in_every_order_of_arrival`, `a_message_that_precedes_the_end_of_the_users_membership_is_shown_and_a_later_one_is_discarded`.
