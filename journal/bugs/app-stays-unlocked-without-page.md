# The app stayed unlocked without a page

- **Found by:** A model tester, at f4fde224.
- **Symptom:** The page closed during a slow `app.create`, and the next window needed no passphrase.
- **Cause:** The timer restarted only when the number of pages changed.
- **Fix:** A new session restarts it too.
- **Cost:** None.
- **Test:** `locks_a_session_that_starts_without_a_page`.
