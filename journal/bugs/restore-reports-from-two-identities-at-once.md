# A restore reports from two identities at once

- **Found by:** A tester (a model), with the script `privacy/restore-reports-from-two-identities-at-once`.
- **Symptom:** After a restore, the administrators of two groups saw the links of two identities change within seconds.
- **Cause:** Every group's instruction had a delay of at most 8 s.
- **Fix:** At the check of the contacts, those of an identity that does not report get independent delays of 1 to 10 minutes.
- **Cost:** Such an identity's groups agree that much later, unless the user writes there. Parties that compare their times still see both within 10
  minutes.
- **Test:** `a_restore_delays_the_group_reports_of_all_but_the_default_identity`.
