# The parts of an earlier format outlast their message's delivery

- **Found by:** A model tester, on real processes.
- **Symptom:** A long message was partly saved under 0.3.0, sealed again and delivered. About 135 old fragments stayed until their epoch closed.
- **Cause:** Withheld parts are keyed by their part count, which was 57 in one format and 59 in the other.
- **Fix:** A text that is complete in a mailbox completes the records whose counts differ by up to 8, in either order of arrival. The key keeps the count, so no
  stored record changes, and the parts of two formats are never counted together.
- **Cost:** Up to 32 reads per long text.
- **Test:** `a_delivery_erases_the_parts_of_an_earlier_format_with_another_part_count`.
