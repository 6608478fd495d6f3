# stranger-group-takes-contact-name

- Found by: a model tester.
- Symptom: A stranger's invitation to a group named `carol` made `contact add carol` fail.
- Cause: An invitation reserved its name like a group that the user had accepted.
- Fix: A group that the user has never accepted gets a numbered name when the user needs its own.
- Cost: none.
- Test: `group_delivery::an_unanswered_invitation_gives_up_its_name_to_the_user_and_not_to_another_invitation`.
