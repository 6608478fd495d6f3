# A file that a shared voucher could not cover spent all its tokens

- **Found by:** A tester (a model), on real processes, in the change that conceals a shared voucher's draws. No release had it.
- **Symptom:** A file of 404 tokens was accepted with 399 left, spent 387 on chunks and failed.
- **Cause:** The check took the issuer's upper bound for the quota, and fetched only the first tokens before the chunks left.
- **Fix:** If a quota is only a bound, the file draws all its tokens first. After a refusal the device keeps them.
- **Cost:** Such a file starts later, by about a second per 145 KiB. If the draw outlasts the send's timeout, the file is queued as before.
- **Test:** `a_file_that_exceeds_only_the_concealed_rest_of_a_voucher_spends_nothing`.
