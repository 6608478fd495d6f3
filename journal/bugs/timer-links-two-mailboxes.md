# A timer links two mailboxes

- **Found by:** A tester (a model), with the script `privacy/timer-links-two-mailboxes`.
- **Symptom:** The replies of one identity had the timer that another had announced.
- **Cause:** `timer set` copied the setting to the contact's other conversations.
- **Fix:** It sets only the conversation of replies. A copy that 0.4.0 has made is never announced, because it has the same time.
- **Cost:** The user sets the timer again if the contact writes to another identity.
- **Test:** `a_timer_applies_only_to_the_identity_that_has_set_it`.
