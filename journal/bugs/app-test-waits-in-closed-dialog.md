# Fixed: An app test waited for a button in a dialog that had closed

- **Found by:** The full CI run, once, on a loaded machine.
- **Symptom:** `a coordinator's week` timed out at the click on Settings after leaving a group.
- **Cause:** By reading, the page shows the leave while its dialog still waits for the relays. `clickButton` chose that dialog as its scope once, and the dialog then closed.
- **Fix:** The scope is a locator that each attempt evaluates again.
- **Cost:** None.
- **Test:** The same test. The race was not reproduced.
