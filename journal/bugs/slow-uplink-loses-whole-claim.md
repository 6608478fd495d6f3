# A relay with a slow uplink repeated its audit until the window ended

- **Found by:** A model tester, on real processes.
- **Symptom:** With about 1,150 receipts and 64 to 160 kbit/s, the claim failed with `missing_response` in windows of 240 to 420 s. With 660 s, 160 kbit/s was paid after 22 MB. A loss within the default 48 hours was not shown.
- **Cause:** `check_liveness` allowed 32 KiB/s for each link, while `respond_to_audit` uploaded four parts at once. A timeout discards the upload.
- **Fix:** Submissions of 16 KiB or more take turns across all validators, until a ping behind each shows that it has arrived. They still await finality together. An upload is allowed 4 KiB/s, and a ping before it detects a dead link in 4 s.
- **Cost:** Two round trips per part. A validator that stops during an upload delays the others by up to 53 s. Below 32 kbit/s, a part of 200 kB still times out.
- **Test:** `a_slow_uplink_carries_each_long_submission_once`, on simulated time. The run on real processes was not repeated.
