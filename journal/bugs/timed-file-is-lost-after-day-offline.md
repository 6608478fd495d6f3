# A timer erased the first chunks of a saved file

- **Found by:** A model tester, after ca49fa44.
- **Symptom:** A recipient that polled during an upload, and again after 25 hours, kept 16 of 19 chunks.
- **Cause:** An incomplete file expired max(timer, 1 day) after its first chunk.
- **Fix:** It waits 40 days from its last chunk. A complete poll erases a timed one earlier, once its sender must have erased it.
- **Cost:** A device that does not poll keeps a part of a timed file for up to 40 days.
- **Test:** `a_timer_does_not_shorten_the_wait_for_saved_chunks`, `a_complete_poll_erases_a_timed_file_that_its_sender_has_withdrawn`.
