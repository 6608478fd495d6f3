# Failed forms of the app left changes behind

- **Found by:** A model tester, at f4fde224.
- **Symptom:** A wrong code blocked a contact. A refused voucher left a tip line that could not pay. A cancelled voucher was stored. The user's own voucher was published, its own invitation used up, and a second invitation cancelled the first silently.
- **Cause:** The forms wrote before they checked.
- **Fix:** Each checks first, in a call that stores nothing, and then commits once.
- **Cost:** One more request to the issuer.
- **Test:** In `forms.test.js`: all but the last. In `lockout.test.js`: "an incorrect code blocks nobody".
