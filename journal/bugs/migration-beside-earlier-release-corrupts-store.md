# A migration beside a process of an earlier release corrupted the client's store

- **Found by:** A model tester.
- **Symptom:** After one command of the new release beside a `receive --follow` of 0.2.0, that process showed a contact's next message
  as a stranger's, and `history` then failed with "the stored data is corrupt".
- **Cause:** A release reads the format version only when it connects. The earlier one went on writing its layouts into migrated tables.
- **Fix:** `upgrade_format` raises the version under SQLite's exclusive lock, which even an idle connection prevents in WAL mode. Concurrent
  first commands hold no connection while they derive the key or wait, and retry after a random delay.
- **Cost:** The refusal takes 10 s. A store that an unreleased build has already corrupted is not repaired.
- **Test:** `upgrades_the_format_only_after_an_earlier_release_has_closed_the_store`.
