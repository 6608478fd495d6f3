# A recovery code was lost to a read-only stdout

- **Found by:** A tester (a model), on real processes.
- **Symptom:** `recovery create 1<FILE` exited with 0, stored the code's keys and printed nothing.
- **Cause:** Rust's stdout ignores `EBADF`.
- **Fix:** The command refuses a stdout that is not open for writing. It costs nothing.
- **Test:** `creates_no_recovery_code_that_nobody_can_read`.
