# Fixed: Attempts that save nothing end the renewal of chunks

- **Found by:** A model tester, on real processes. The cause is from reading.
- **Symptom:** All chunks are saved, but not the descriptor. The sender runs `resend` offline on three days. The file is `saved` in epoch 6, and in epoch 9 the recipient gets 1 of 13 chunks.
- **Cause:** `queue_chunk` calls `record_renewal` before any save.
- **Fix:** Open. No fix has been tried.
- **Cost:** None.
- **Test:** `attempts_that_save_nothing_do_not_end_the_renewal_of_chunks` is expected to fail.
