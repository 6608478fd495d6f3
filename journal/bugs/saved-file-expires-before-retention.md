# A resumed file expired soon after its save

- **Found by:** Two model testers, at f4fde224.
- **Symptom:** A file that was completed after 6 epochs could not be fetched 3 epochs after `saved`.
- **Cause:** A chunk counted as sent until its last retained epoch.
- **Fix:** The descriptor is sealed only while each unconfirmed chunk's epoch still accepts puts. Older chunks are saved again. After three epochs with such renewals, retained chunks count as before, or a file that needs over a day would never be saved.
- **Cost:** A transfer that crosses the end of an epoch pays again for its unconfirmed chunks.
- **Test:** `a_resumed_file_is_deliverable_for_the_whole_retention_after_its_save`, `a_file_that_needs_more_than_a_day_is_saved_at_a_bounded_cost`.
