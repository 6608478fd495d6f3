# An expired message made the history unreadable

- **Found by:** A model tester, at f4fde224.
- **Symptom:** Beside a suspended writer, `history` failed once a message had expired.
- **Cause:** The read required the erasure to succeed.
- **Fix:** If it fails, the read omits the expired messages.
- **Cost:** The read still waits 20 s for the lock.
- **Test:** `the_history_omits_an_expired_message_that_a_suspended_writer_keeps_from_being_erased`.
