# invitation-settings-change-without-notice

- Found by: a model tester.
- Symptom: The administrator turned off an invitation's timer and turned on immediate confirmations, and the invitee was not told.
- Cause: Only a member got notices of changes.
- Fix: An invitee gets `timer_changed`, and `group_invitation` again for the other setting.
- Cost: none.
- Test: `group_delivery::an_invitee_is_told_of_changed_settings`.
