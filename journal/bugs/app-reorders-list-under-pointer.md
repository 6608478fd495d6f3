# The app's list moved under the pointer

- **Found by:** A model tester, at f4fde224.
- **Symptom:** A text went to a conversation that had just moved to the top. Sending also reordered the list under Alt ↑ and Alt ↓.
- **Cause:** Every update sorted the list, and notices were above it.
- **Fix:** [The order holds while the user may choose by position](../app-input.md). Notices are below the list.
- **Cost:** A new message moves its row only once the pointer has left the list.
- **Test:** In `input.test.js`: "neither a message nor a notice moves the row under the pointer", and "sending does not reorder the list under the shortcuts".
