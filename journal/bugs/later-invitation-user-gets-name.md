# later-invitation-user-gets-name

- Found by: a model tester.
- Symptom: If one poll fetched two uses of an invitation, the later user got the name about half of the time.
- Cause: The order of the fetch decided.
- Fix: A second use before the next complete poll withdraws the suggested name. Timestamps are forgeable, so they cannot decide.
- Cost: the inviter must then name the right one by hand. The notice `joined` can still be the later user's.
- Test: `invitations::two_uses_that_one_poll_fetches_give_the_name_to_neither`.
