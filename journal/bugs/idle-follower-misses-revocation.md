# An idle follower missed a revocation, and a revoked contact stayed verified

- **Found by:** A model tester, at f4fde224.
- **Symptom:** No warning in 11 minutes, at the contact or the seized device. Later "Verified" stood beside "revoked".
- **Cause:** Only a send or an envelope fetched the log. `is_verified` compared only the number.
- **Fix:** A directory that certifies a new entry makes the app confirm the log. The first version did so in every follower, and broke its byte budget: 1.69 MB a day against 1.35 MB, because the benchmark's log gains an entry every 79 s. A follower needs the log only before a seal or an envelope, so only a program that shows the state pays. A revocation or a conflict ends the verification.
- **Cost:** In the app, at most one suffix per 90 s while the log grows: about 0.4 MB a day at 400,000 entries a year. Entries inside the directory's updates would cost a twentieth of that, and change the protocol.
- **Test:** `an_idle_follower_learns_of_a_revocation_which_ends_the_verification`. In `lockout.test.js`: "idle apps learn of a recovery with an invitation".
