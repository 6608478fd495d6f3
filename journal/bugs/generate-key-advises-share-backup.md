# `generate-key` advised a backup of the key share

- **Found by:** A model tester, at 5404910.
- **Symptom:** Its text contradicted the manual. A quorum of such backups defeats every resharing.
- **Cause:** The text was older than resharing.
- **Fix:** It advises a backup of the identity only.
- **Cost:** None.
- **Test:** The end-to-end tests of founding assert the text.
