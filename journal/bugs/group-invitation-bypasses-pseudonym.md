# A group's invitation bypasses a pseudonym

- **Found by:** A tester (a model), with the script `privacy/group-invitation-bypasses-pseudonym`.
- **Symptom:** A tip line invited the personal link of its suspected source, who accepted and answered as that person.
- **Cause:** `group accept` lacked the check of `send`.
- **Fix:** Both call `check_identity`.
- **Cost:** None.
- **Test:** `a_source_accepts_the_invitation_of_a_tip_line_to_another_identity_only_after_choosing_that`.
