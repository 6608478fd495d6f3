# The renewal of a file exhausted a small voucher

- **Found by:** A model tester, on real processes.
- **Symptom:** Files of 450 and 500 KiB use a link's voucher of 1,000 tokens. The second has every chunk saved in epoch 1, and stays `pending` until epoch 4 or 5. Five epochs after `saved`, the recipient gets 0 of 32 chunks.
- **Cause:** The descriptor waited for a renewal that the voucher could not cover, and [unpaid days counted as renewals](offline-retries-end-chunk-renewal.md).
- **Fix:** The descriptor is put before the renewal, so the file can arrive at once. A renewal that the vouchers cannot cover redeems nothing, and the file stays `pending` with that reason, because it would not last as long as a saved one.
- **Cost:** One token for each day on which such a file is attempted.
- **Test:** `a_file_whose_renewal_exceeds_the_tokens_arrives_and_stays_pending`.
