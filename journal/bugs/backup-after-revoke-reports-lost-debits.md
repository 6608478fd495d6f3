# A backup just after `issuer revoke` counted as outdated

- **Found by:** A model tester, on real processes.
- **Symptom:** The restored issuer reported the revoked quota as lost debits, and withheld it from every voucher.
- **Cause:** The copy had the revocation as a file, but not yet as a debit. The checkpoint did not show whether it included that revocation.
- **Fix:** A checksum of the revoked ids is the checkpoint's associated data. Pending revocations count before the comparison only if they match it.
  Counting them always would let an unpublished one hide lost debits. A model tester showed that a later revocation broke the match, so they are now numbered, and
  each prefix is tried.
- **Cost:** A start tries up to 65,536 checksums, because the checkpoint's length is fixed. One unpublished revocation in 65,536 matches by chance, and then hides
  lost debits up to its quota. The keys' reserves are still charged as for a loss.
- **Test:** `a_restored_revocation_offsets_lost_debits_only_if_the_checkpoint_includes_it`.
  `an_unpublished_revocation_with_a_colliding_checksum_hides_no_lost_debits` is expected to fail.
