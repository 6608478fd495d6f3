# The memory test counted unoptimized code

- **Found by:** A full CI run. The test had passed in the one before.
- **Symptom:** `test_opens_with_a_key_and_polls_in_under_15_mb` measured 15,011,840 bytes. Four repetitions gave 14.97 to 15.01 MB, so it failed by chance.
- **Cause:** 14.88 MB of that were clean pages of the development build's library, and 0.13 MB were anonymous memory. That library has 26 MB of code. Between incremental builds before and after the day's changes,
  its resident pages grew by 0.36 MB, and the anonymous memory not at all.
- **Fix:** The test omits the pages of mapped files, and allows 1 MB for the rest.
- **Cost:** CI does not bound the resident code. `run-tests --release`, which `packaging/check` calls, asserts the former 15 MB.
- **Test:** `test_opens_with_a_key_and_polls_in_under_1_mb_besides_its_code`.
