# deleted-group-returns-as-invitation

- Found by: a model tester.
- Symptom: An update that crossed `group leave` and `group delete` recreated the group, with a false invitation.
- Cause: Any update of an unknown group was an invitation.
- Fix: A deletion leaves hashes of the group and of the user's memberships. With that alone, 2 of 300 seeds of the property test kept the member listed after a restore or recovery, so a late update is answered with the leave again.
- Cost: someone who has the passphrase and a group's id can test whether the user had it.
- Test: `group_delivery::a_deleted_group_returns_only_with_a_new_invitation_and_keeps_no_message`, `group_restores::a_member_that_has_deleted_the_group_repeats_its_leave_to_a_restored_administrator`.
