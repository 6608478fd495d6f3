# A restore sends an old message to a member that was invited later

- **Found by:** A model tester, in a recorded history.
- **Symptom:** Bob accepted an invitation, wrote, and backed up before he had the member list. His restore sent that message to a member that was invited afterwards. A late first poll did so too.
- **Cause:** The late copies went to the first whole list that arrived, which did not say since when anyone was a member.
- **Fix:** An update has the time of each invitation that follows its recipient's, and no late copy goes to a member that was invited after the message. Both times are checked ones. A message that cannot have been saved yet counts as written now.
- **Cost:** 24 bytes per such member in an update, and members learn when later ones were invited. An invitation waits for the check of the clock, on the connection that it needs anyway. Invitations of 0.4.0 have no time.
- **Test:** `a_message_that_is_written_just_after_joining_reaches_only_those_who_were_invited_by_then`.
