# Open views of the app showed old state

- **Found by:** A model tester, at f4fde224.
- **Symptom:** A changed safety number stayed "verified". Details and searches did not update, the focus fell to the body, and a double click on *Send* started the microphone.
- **Cause:** Dialogs were built once, and a rebuilt item forgot its state.
- **Fix:** Dialogs follow the store. A changed number must be acknowledged before it can be verified. A second click counts only on the first one's button.
- **Cost:** None.
- **Test:** In `lockout.test.js`: "an open safety number follows a change of keys". In `forms.test.js`: "open details, a search and an expanded message follow the history". In `input.test.js`: "a double click on Send".
