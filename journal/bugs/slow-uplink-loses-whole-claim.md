# Open: a relay with a slow uplink repeats its audit until the window ends

- **Found by:** A model tester, on real processes.
- **Symptom:** With about 1,150 receipts and 64 to 160 kbit/s, the claim failed with `missing_response` in windows of 240 to 420 s. With 660 s, 160 kbit/s was paid after 22 MB. A loss within the default 48 hours was not shown.
- **Cause, by reading:** `check_liveness` allows 32 KiB/s for each link, while `respond_to_audit` uploads four parts at once. A timeout discards the upload.
- **Untried:** One part at a time after a timeout, and a deadline that follows the upload's progress.
- **Test:** None yet.
