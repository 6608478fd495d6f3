# Fixed: a slow download of the revocation log gave a thief a contact's name

- **Found by:** A model that tested the revocation log.
- **Symptom:** After 1,801 missed entries, `receive --no-wait` at 10 kbit/s showed a revoked device's text under its contact's name.
- **Cause:** A timeout during the segment's download counted like guards without a log, so the envelope was opened with the stored statuses.
- **Fix:** Unless the log is confirmed, no envelope is opened while a certified head with unread entries is known. Each chunk of the segment extends an extensible timeout, because a new process cannot resume the download.
- **Cost:** Receive guards that all show a head and withhold its entries now delay delivery, as they can by dropping the fetch. A process with a fixed timeout must outlive the download.
- **Tests:** `no_envelope_is_opened_during_the_download_of_a_segment` and `guards_that_withhold_certified_entries_delay_a_delivery_until_one_serves_them`. The earlier test of withholding guards polls while the log is still confirmed, and its name now says so.
