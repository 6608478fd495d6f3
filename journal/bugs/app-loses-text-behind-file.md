# The app lost a text behind a file, and sent a cancelled file

- **Found by:** A model tester, at f4fde224.
- **Symptom:** Offline, a text waited in memory until a lock dropped it. A file was delivered and paid for after *Cancel*.
- **Cause:** One call fetched a file's tokens and queued it, and all sends waited for it.
- **Fix:** `prepare_file` queues nothing and can be cancelled. `send_prepared_file` commits first. A form offers no way out while it commits.
- **Cost:** None.
- **Test:** In `input.test.js`: "a cancelled file is never queued, and holds up no text", and "a form offers no way out while it commits".
