# late-retry-is-debited-twice

- **Found by:** A model developer, by reading.
- **Symptom:** A request that was repeated after 4 to 8 million other tokens of its key was debited again.
- **Cause:** The issuer kept two generations of digests in memory, and discarded the third.
- **Fix:** A generation leaves memory only once it is durable in `vouchers/digests-EPOCH`, which lasts as long as the key.
- **Cost, by arithmetic:** Nothing below 8 million tokens per key. With 250 million a day on one issuer, 14 GB of disk, 27 MB of indexes and up to
  58 reads of 4 KiB per token. An unreadable block counts as empty, so that it costs its own retries and does not stop issuance.
- **Tests:** `recognizes_a_retry_after_two_generations_of_other_tokens`, `committed_digests_survive_interrupted_rotations` and
  `a_lost_archive_costs_only_its_own_digests`.
