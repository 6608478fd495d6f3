# Fixed: The renewal of a file exhausts a small voucher

- **Found by:** A model tester, on real processes. The cause is from reading.
- **Symptom:** Files of 450 and 500 KiB use a link's voucher of 1,000 tokens with the default allowance. The second has every chunk saved in epoch 1, and stays `pending` until epoch 4 or 5. Five epochs after `saved`, the recipient gets 0 of 32 chunks.
- **Cause:** `check_file_tokens` ignores the renewal's cost, and [unpaid days count as renewals](offline-retries-end-chunk-renewal.md).
- **Fix:** Open. No fix has been tried.
- **Cost:** None.
- **Test:** None yet.
