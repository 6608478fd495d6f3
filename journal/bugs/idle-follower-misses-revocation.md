# An idle follower missed a revocation, and a revoked contact stayed verified

- **Found by:** A model tester, at f4fde224.
- **Symptom:** No warning in 11 minutes, at the contact or the seized device. Later "Verified" stood beside "revoked".
- **Cause:** Only a send or an envelope fetched the log. `is_verified` compared only the number.
- **Fix:** A directory that certifies a new entry makes the follower confirm the log. A fixed interval would cost an idle device up to 0.4 MB a day. A revocation or a conflict ends the verification.
- **Cost:** At most one suffix per 90 s while the log grows.
- **Test:** `an_idle_follower_learns_of_a_revocation_which_ends_the_verification`. In `lockout.test.js`: "idle apps learn of a recovery with an invitation".
