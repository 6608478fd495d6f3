# One unwritable token key stopped all checkpoints

- **Found by:** A model tester, on real processes.
- **Symptom:** An issuer without a free inode kept debiting, and a later restore reported no lost debit.
- **Cause:** An error for one key's file ended the pass before it submitted anything.
- **Fix:** The pass continues without a key that it cannot create, read or erase, and logs the error.
- **Cost:** While a key cannot be created, another key's top-up can wait for 30 s.
- **Test:** `renews_its_checkpoint_and_escrow_although_the_next_key_cannot_be_created`.
