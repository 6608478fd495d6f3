# The app claimed a lockout for a code that no device had

- **Found by:** A model tester, at f4fde224.
- **Symptom:** "The other device is locked out", while it was not.
- **Cause:** The log accepts the revocation of any code, and nothing publishes which codes are in use.
- **Fix:** Unless the store has the code, the result says that it cannot tell, and how a contact can. It also says that nobody gets the new link automatically.
- **Cost:** None.
- **Test:** In `lockout.test.js`: "a code that no device has is not reported as a lockout".
