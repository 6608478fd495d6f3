# new-era-hides-former-members-messages

- Found by: a model tester.
- Symptom: After the administrator's restore or new recovery code, members were not shown what someone had written before its removal.
- Cause: A new era cleared the list, and no update names a former member.
- Fix: No entry is deleted. One that the latest whole list lacks still identifies an author.
- Cost: a member keeps the links of former members until it deletes the group.
- Test: `group_restores::a_new_era_hides_no_earlier_message_of_a_former_member`.
