# The app blamed the connection for an issuer's outage

- **Found by:** One full CI run, in which `a message that waits for its issuer says so` timed out. The run before had passed.
- **Symptom:** Just after the unlock, adding a voucher whose issuer is down said "Check your connection", in 4 of 6 repeats.
- **Cause:** The form chose its text by the stored status. No notification reports the first connection, so that was often still unknown.
- **Fix:** The form reads the status when the error arrives, at the cost of one local call.
- **Test:** The same, unchanged.
