# A message from between two memberships is shown

- **Found by:** A model tester.
- **Symptom:** What Carol wrote after her removal was shown once she had been added again.
- **Cause:** A membership had an end and no start.
- **Fix:** A membership that follows another starts at the administrator's proven time of the invitation, and updates carry that. Its member dates no message earlier. Without
  that bound, the test lost a message that she wrote offline with a slow clock.
- **Cost:** 4 bytes per update, and 24 per such membership.
- **Test:** `a_message_between_two_memberships_of_its_sender_is_not_shown`.
- **Open:** A message that is fetched before the removal is shown (`a_message_that_follows_and_overtakes_the_removal_of_its_sender_is_not_shown`). Its recipient's state is then the same as
  if there were no removal, so only holding every message for the administrator could prevent that. Erasing it at the removal would let her clock, or her thief, erase
  the members' histories.
