# The app delivered a text without its first word

- **Found by:** A model tester, at f4fde224.
- **Symptom:** A message arrived during a click on its row. The click was lost, the space in "Don't cross" opened the conversation, and "cross the bridge" was sent.
- **Cause:** The update replaced the row between press and release.
- **Fix:** [No update runs while a control is pressed](../app-input.md).
- **Cost:** Updates wait for the release.
- **Test:** In `input.test.js`: "a row opens although a message arrives in it between press and release".
