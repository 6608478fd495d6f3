# The app lost drafts

- **Found by:** A model tester, at f4fde224.
- **Symptom:** A reload, a lock or the removal from a group dropped the typed text.
- **Cause:** Drafts were only in the page's memory.
- **Fix:** [Each edit goes to the encrypted store](../app-input.md).
- **Cost:** One commit per keystroke, at most one at a time. Two new tables.
- **Test:** In `input.test.js`: "a draft survives a reload, a lock and a kill", "a timer erases a draft", and "a removed member keeps the text".
