# Open: two kinds of expired message are not repeated after an absence

- **Found by:** A model, by reading. Neither was reproduced.
- **Symptom:** A message stays `expired` although both sides have returned within 30 days, if it was saved before the upgrade to streams, or in a
  conversation that `contact add` has since merged into another. `resend` sends it.
- **Cause:** `apply_acknowledgements` gives the 30 days only to the last stream of a conversation, and takes every other for one that a restore has closed. The first
  message or report after the upgrade closes the legacy stream, and `merge_log` closes the streams of its source.
- **Possible fix:** Store with each stream whether another copy may have continued it. An earlier release did not record its restores, so the legacy stream would need a decision of its own.
