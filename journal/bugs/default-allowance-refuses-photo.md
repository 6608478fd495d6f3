# Fixed: the default allowance refused every photo

- **Found by:** A model's trial of a tip line, before the default allowance was released.
- **Symptom:** With a voucher of 1,000 tokens, a source could send about 90 KiB a day. A photo of 2 MB needed a quota of 60,000.
- **Cause:** The default was 1/30 of the quota, and at least the longest text. It ignored files.
- **Fix:** It also covers the largest file, up to three quarters of the quota.
- **Cost:** The issuer cannot tell one large file from a flood, so a flood takes as much as a file may. A voucher of up to
  14,666 tokens now lasts two days of floods, where it lasted 10 to 30. From 330,000 tokens nothing changes. Release 0.4.0
  had no default, so there a flood took everything at once.
- **Rejected:** A burst with a slow refill empties a small voucher in the same way. An allowance of the largest file alone
  protects no voucher below 11,000 tokens.
- **Test:** `a_source_sends_a_photo_within_the_default_allowance`.
