# A recovery claimed a lockout for a code that nothing had confirmed

- **Found by:** A model tester, at 9e8cbb76.
- **Symptom:** With a valid code that the lost device did not have, `recover --network FILE --voucher CODE` printed *Recovered*. So did the app, if it was reloaded during a lockout from a backup that preceded the code. The lost device kept receiving.
- **Cause:** [The earlier fix](app-claims-lockout-for-unused-code.md) kept the doubt in a variable of the page.
- **Fix:** The transaction that installs the code records that no backup or link confirmed it. Every later report of that store has `is_code_unconfirmed`, and the command and the app say what to check. **Open:** the exit code is still 0 and the status `recovered`. A store without a code cannot tell a wrong one from the right one, so another status would also change the result of every correct recovery without a backup, which released scripts rely on. A second review kept that: the code alone derives an identity that no log, relay or file has to know, so no check can be added.
- **Cost:** One local table. A correct recovery without a backup or a link gets the caveat too, as does each later one in that store.
- **Later:** The [status](recover-accepts-any-code.md) says so too.
- **Test:** In `lockout.test.js`: "a resumed lockout does not claim a success" and "the command does not print Recovered". The open part: "reports no recovery for a code that no device has" in `known_issues.test.js`.
