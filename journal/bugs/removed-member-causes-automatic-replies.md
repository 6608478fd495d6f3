# A removed member provokes automatic replies

- **Found by:** A tester (a model), with the script `privacy/removed-member-causes-automatic-replies`.
- **Symptom:** The administrator's client answered 3 of 3 restores of a removed member that was no longer a contact, which showed when it was online.
- **Cause:** The removal was repeated for each report or message of its former member.
- **Fix:** The end of a membership is stated once to a peer that is not an accepted contact.
- **Cost:** Such a member that restores an earlier backup is not told again. Its copies to the other members stay `pending`, because its list is from
  a backup.
- **Test:** `a_removed_member_that_is_no_contact_provokes_no_answer`.
