# A contact that is restored to before a move writes to the retired mailbox

- **Found by:** A model tester, under 0.3.0.
- **Symptom:** Bob retires a mailbox and moves Alice, who acknowledges that. Weeks later she restores an earlier backup. Her messages are saved, and never arrive.
- **Cause:** She has no route that Bob polls, and his state is the same whether or not she is restored. So he must keep polling, or keep writing.
- **Fix:** He sends the route again after 21 to 27 epochs without an envelope from her, which is within the 38 in which she can repeat a message. A restored store
  repeats the messages of its new stream when the same device names another mailbox, unless that has acknowledged one of them. Only one identity is served per epoch.
- **Rejected:** Polling the retired mailbox forever lets the holder of its link keep tracking its owner. A fallback mailbox per contact costs a poll per contact and day. A header
  bit for "my backup lacks this route" would relate two identities by the time of a backup. Keeping every message `pending` until the contact answers never ends for a tip line.
- **Cost:** About 15 tokens a year per moved contact that is silent, which learns each time that the owner is online. A thief with the device key of an old backup can get the
  messages that a restored contact has written before any acknowledgement, by moving it.
- **Limits:** The messages are up to four weeks late. If either end is offline for over a week at that time, they can end as `former_mailbox`, and need a `resend`, as does one that was pending in the backup. A move that
  was acknowledged under 0.4.0 is covered from the contact's next envelope on.
- **Tests:** `a_contact_that_is_restored_to_before_a_move_reaches_the_new_mailbox`, `only_a_moved_contact_that_is_silent_and_unblocked_is_sent_the_route_again`.
