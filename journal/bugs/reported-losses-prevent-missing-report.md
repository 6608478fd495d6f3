# Fixed: A message whose holders lost their disks was neither reported nor repeated

- **Found by:** The full CI run, on the change that made a reported loss count as an absent member. No release had it.
- **Symptom:** After all five holders of a message had lost their disks, the next message revealed the gap, but the recipient got no `missing` event and the sender no request to repeat.
- **Cause:** Five absent members let no relay confirm a repair, so every poll was incomplete until the epoch expired, and only a complete poll concluded anything.
- **Fix:** A poll has a second result, `is_searched`: it would be complete if no relay had reported a loss. That suffices for `missing` and the repeat, which a late arrival corrects. The exit code, the expiry of sent messages and the erasure of mailboxes still need a complete poll.
- **Cost:** A gap that an explicit poll finds after such a loss is reported by the next poll, not the same one.
- **Test:** `a_message_whose_holders_all_lose_their_disks_is_reported_and_sent_again` failed in 5 of its seeds or more, and passes unchanged.
