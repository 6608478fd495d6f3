# Pasted codes that looked right were refused

- **Found by:** A model tester, at f4fde224.
- **Symptom:** Ligatures, soft hyphens, or an earlier "gwjoin1" gave "truncated" or a wrong word count.
- **Cause:** Other characters than ASCII were dropped, and the first prefix decided.
- **Fix:** Unicode normalization. A prefix with under 48 characters of a code is skipped.
- **Cost:** None.
- **Test:** `parses_codes_as_word_processors_and_senders_change_them`.
