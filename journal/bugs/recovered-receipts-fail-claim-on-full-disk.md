# recovered-receipts-fail-claim-on-full-disk

- Found by: a model tester.
- Symptom: On a full disk, a claim failed its audit if a block of receipts became readable after its publication.
- Cause: Only the copy recorded the omitted positions.
- Fix: The names of empty files record up to 64 omitted ranges, which needs no data block. A set in memory was rejected, because the audit can follow a restart.
- Test: `a_full_disk_keeps_a_claim_whose_omitted_receipts_become_readable`. Its first version left the disk enough room for a copy, and passed without the fix.
- Cost: Up to 64 empty files.
