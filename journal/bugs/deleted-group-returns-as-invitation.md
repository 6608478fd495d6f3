# deleted-group-returns-as-invitation

- Found by: a model tester.
- Symptom: An update that crossed `group leave` and `group delete` recreated the group, with a false invitation.
- Cause: Any update of an unknown group was an invitation.
- Fix: A deletion leaves hashes of the group and of the user's memberships.
- Cost: someone who has the passphrase and a group's id can test whether the user had it.
- Test: `group_delivery::a_deleted_group_returns_only_with_a_new_invitation_and_keeps_no_message`.
