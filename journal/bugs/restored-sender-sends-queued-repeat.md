# A restored sender sent the repeats that its backup had queued

- **Found by:** A model, by reading the outbox against the promises in `docs/conversations.md`.
- **Symptom:** Alice made a backup while the repeat of an expired message was in her outbox, for its delay or for lack of tokens. The message was then delivered
  and confirmed. Restored at any later time, the backup sent it again, and an old copy of Bob's store read it.
- **Cause:** The limit on repeats of a closed stream applies when a header requests one. The outbox is backed up, so a repeat that was already queued bypassed it.
- **Fix:** Closing the streams of a restored or recovered store also withdraws its repeats. Each repeat after a restore is then decided by a header that arrives after it.
- **Cost:** A withdrawn repeat of an unexpired message waits for the recipient's next header in a later epoch. That of an expired one needs `resend`, like the other expired messages of a backup.
- **Test:** `a_restored_sender_does_not_send_the_queued_repeat_of_an_expired_message`, which fails without the fix.
