# Attempts that saved nothing ended the renewal of chunks

- **Found by:** A model tester, on real processes.
- **Symptom:** All chunks are saved, but not the descriptor. The sender runs `resend` offline on three days. The file is `saved` in epoch 6, and in epoch 9 the recipient gets 1 of 13 chunks.
- **Cause:** `queue_chunk` counted a renewal before any save. Three days with one renewed chunk each had the same effect.
- **Fix:** A renewal counts at its save. A file that is saved after three such days has its old chunks in the outbox, and the same attempt sends them.
- **Cost:** Up to one more payment for the file.
- **Test:** `attempts_that_save_nothing_do_not_end_the_renewal_of_chunks`, `a_good_link_renews_every_chunk_after_days_of_partial_renewals`.
