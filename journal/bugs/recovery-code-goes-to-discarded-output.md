# A recovery code was set although nobody could read it

- **Found by:** A model tester.
- **Symptom:** `recovery create >/dev/null`, or with a closed stdout, exited with 0. The identity then had a code that nobody knew, and that cannot be replaced.
- **Cause:** The write succeeded. The Rust runtime opens `/dev/null` for a closed stdout, and a pipe accepts bytes that its reader never reads.
- **Fix:** The command refuses `/dev/null`, synchronizes a file, and fails if a pipe's reader exits without reading. `recover` does the same when it creates a code.
- **Cost:** Up to 1 s if the reader reads only after the command's exit. A reader that discards the code, or exits later than that, cannot be detected.
- **Test:** `creates_no_recovery_code_that_nobody_can_read`.
