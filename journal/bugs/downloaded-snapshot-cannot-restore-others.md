# A downloaded snapshot could not restore the other validators

- **Found by:** A model tester, at 5404910.
- **Symptom:** Three wiped validators ignored the fourth's complete copy.
- **Cause:** The download dropped the certificate, without which one offer is not authentic.
- **Fix:** The certificate is stored with the download.
- **Cost:** None.
- **Test:** `stores_a_downloaded_snapshot_with_its_certificate`, which failed without the fix.
