# The app stored an erased draft again

- **Found by:** A model tester, at 9e8cbb76.
- **Symptom:** With a timer, a text that one window had sent returned as a draft through a second window, and a draft survived `history clear`.
- **Cause:** An open field took every missing draft for an expired one, and stored its own text.
- **Fix:** [Only an edit stores a draft](../app-input.md). The store marks an expiry, and without that mark the field empties.
- **Cost:** One local table. An expired text that is still in its field does not survive a reload, a lock or the closing of the conversation.
- **Test:** In `composer.test.js`: "a second window does not store a sent text again" and "history clear empties an open field".
