# The app replaced a code that the user had written down

- **Found by:** A model tester, at f4fde224.
- **Symptom:** Going back showed twelve other words. A recovery later needed a network file that an invited user never had.
- **Cause:** Each step generated a code. The form took no invitation.
- **Fix:** A page keeps its code and passphrase until they are used. A recovery takes an invitation.
- **Cost:** None.
- **Test:** In `lockout.test.js`: "a join keeps its code after going back", and "idle apps learn of a recovery with an invitation".
