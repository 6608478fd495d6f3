# A poll stalls the other mailboxes of a follower

- **Found by:** A model tester, on real processes.
- **Symptom:** After one `receive` call, or the retry of one pending message, 8 of 12 tips were not fetched within 90 s by daemons with four mailboxes on 36 relays.
- **Cause:** A poll of all mailboxes stores deferrals of up to 10 minutes for the relays that they share, and the follower's rounds honoured them.
- **Fix:** For an open address, a follower keeps its own last deferral in place of a poll's. It asks those relays about each mailbox on its own schedule anyway,
  so the poll's deferral hid nothing. The stored record stays, so the poll still makes its visit. Polling one mailbox for the outbox was rejected, because
  `receive`, the gap search and other processes have the same effect. Afterwards 0 of 12 tips were late in both cases.
- **Cost:** The exception needs an earlier fetch of that epoch or the previous one. After a longer absence the poll may have fetched an old epoch from the same
  relays, so its deferrals still apply, as they do to a new mailbox before its first round.
- **Test:** `a_poll_of_all_mailboxes_delays_no_tip_of_a_follower`.
