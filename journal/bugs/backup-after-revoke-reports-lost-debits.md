# A backup just after `issuer revoke` counted as outdated

- **Found by:** A model tester, on real processes.
- **Symptom:** The restored issuer reported the revoked quota as lost debits, and withheld it from every voucher.
- **Cause:** The copy had the revocation as a file, but not yet as a debit. The checkpoint did not show whether it included that revocation.
- **Fix:** The checkpoint has a checksum of the revoked ids. Pending revocations count before the comparison only if they match it.
  Counting them always would let an unpublished one hide lost debits. A model tester showed that a later revocation broke the match, so they are now numbered, and
  each prefix is tried.
- **Failed attempt:** The checksum was first the associated data, which a start found by trying every value. It had 16 bits, so one unpublished revocation
  in 65,536 matched by chance, and hid lost debits. AES key wrap has 8 bytes of overhead instead of 16, which leaves room for 64 bits in the same 36 bytes.
- **Cost:** A second checkpoint format, which only the issuer reads. It still opens that of 0.2.0. The keys' reserves are charged as for a loss.
- **Tests:** `a_restored_revocation_offsets_lost_debits_only_if_the_checkpoint_includes_it`,
  `an_unpublished_revocation_with_a_colliding_checksum_hides_no_lost_debits`, `opens_a_version_1_checkpoint`.
