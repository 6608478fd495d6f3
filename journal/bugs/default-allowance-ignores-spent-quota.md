# Fixed: One day's flood exhausted a partly spent voucher

- **Found by:** A model tester, on real processes. No release had it.
- **Symptom:** A voucher of 1,000 tokens with 318 spent got an allowance of 750.
- **Cause:** The default allowance was a part of the total quota.
- **Fix:** It is a part of the unspent quota.
- **Cost:** None.
- **Test:** `the_default_allowance_is_a_part_of_the_unspent_quota` fails without the fix.
