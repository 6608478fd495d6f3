# A double click took the focus from the field

- **Found by:** A model tester, at 9e8cbb76.
- **Symptom:** After a double click on a row, "Don't cross the bridge" was delivered as "cross the bridge". After one on Send, the next text was lost, and its space started the microphone.
- **Cause:** The guard dropped the second `click`, but the `mousedown` before it had already focused the new button.
- **Fix:** The guard also cancels that `mousedown`, and Send always returns the focus to the field.
- **Cost:** None.
- **Test:** The two tests of a double click in `composer.test.js`.
