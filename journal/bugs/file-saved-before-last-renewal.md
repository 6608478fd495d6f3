# A file is saved before its last renewal

- **Found by:** A model developer, with a test.
- **Symptom:** After three days that each renewed only some chunks, the file was `saved`. If its sender then stayed offline, its oldest chunk expired within the seven days.
- **Cause:** That exception bounded the tokens of a link that never carries the file within a day.
- **Fix:** The exception is deleted. After four such days the file stays `pending` with a reason, and nothing more is put. Its descriptor is at the relays, so the recipient can
  still get it, and a confirmation makes it `saved`. `resend` allows four further days.
- **Cost:** On the fifth day, a good link no longer completes the file by itself.
- **Tests:** `a_file_whose_renewals_never_complete_is_not_saved_and_stops_costing_tokens`, `a_file_that_needs_more_than_a_day_arrives_and_is_saved_at_its_confirmation`.
- **Second fix:** A tester (a model) showed that a confirmed file stayed `pending` if its recipient had moved, because its chunks counted as unsent for the new mailbox. A file that is
  confirmed with all its chunks now needs none.
