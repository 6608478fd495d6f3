# A shared receive guard paired correspondents (fixed), and an active one recognizes cover (open)

- **Found by:** Model reviews, and `gullwing-bench shared-guard`.
- **Symptom:** A guard through which both correspondents received paired 72% of those that got pushes, where chance was 14%.
- **Cause:** It carried each message and its reply, seconds apart.
- **Fix:** [Receive halves](../receive-halves.md), which has the costs and what remains.
- **Wrong argument:** This entry had claimed that no fix exists, because three mutual contacts would need three disjoint sets of guards. That holds only if all
  messages of a mailbox take one path. Replacing pushes by a poll every 40 s had only halved the right guesses.
- **Tests:** `a_pushed_message_and_its_reply_pass_opposite_halves`, `a_polled_message_and_its_reply_pass_opposite_halves`, and
  `a_shared_receive_guard_pairs_correspondents_no_better_than_chance`, whose observer is now only the receive guards. Without the fix they pair 60% there, where chance is 8%.
  The former test of that name includes send guards and two mailboxes on 24 relays. It still fails, as `no_guard_of_a_small_network_pairs_correspondents_with_two_mailboxes`.
  [Shared send guards](late-guards-move-send-to-other-half.md) are the likely cause, which was not traced.

**Cover.** An attempt requested cover again if fewer than k of its relays had responded. In `the_poll_after_withheld_responses_is_the_same_for_cover_as_for_a_message`,
cover then caused 18 fetches and a message 16, because a message's fragments are stored between polls. Storing incomplete cover too would pass that test, but not stop an active guard.

A fetch fixes its cover when it is sealed, and a relay adds the messages that it has when the fetch arrives. A guard can withhold a fetch, forward the client's retry, which asks for the
same cover, and release the first later. If the later page is longer, a real message has arrived. The client takes no part in that, so no rule of the client prevents it. The relays would have
to schedule, store and delete cover like messages, which is storage without a token.
