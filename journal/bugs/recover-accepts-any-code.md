# `recover` reports any valid code as recovered

- **Found by:** A model tester of the app.
- **Symptom:** Without a backup or a link that shows the code, the status was `recovered` for a code that no device has, although nothing was locked out.
- **Cause:** The network has no record of an identity before its first revocation, so the right code and another look the same.
- **Fix:** The status is `unconfirmed`. The exit code stays 0, because the right code gives the same result, and that is the documented procedure. Code 3 would make scripts repeat the recovery.
- **Cost:** A script that requires `recovered` must pass `--link` with an old link, which also makes a wrong code an error.
- **Test:** `a_code_that_no_device_has_is_not_reported_as_recovered`.
