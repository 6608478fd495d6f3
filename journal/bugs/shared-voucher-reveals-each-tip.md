# A link's voucher revealed the time and size of each tip

- **Found by:** A model tester, on real processes.
- **Symptom:** Anyone with a published link or an invitation could repeat `voucher add`. For no tip, a text, no tip and a file of 40 KiB, its count fell by 0, 1, 0 and 42.
- **Cause:** The issuer told every holder the exact rest of the quota or allowance.
- **Fix:** `mailbox publish` and `invite` tell the issuer the voucher's audience. It then reports the quota from before the current epoch's draws, at most the allowance, and for a published voucher
  rounded up to steps of an eighth. A client subtracts its own draws, so an invitee still knows its exact quota. Release 0.4.0 recorded only an allowance, so any voucher with one counts as published.
- **Rejected:** A refusal of a need that exceeds the rest is the same oracle, unless a success debits the whole need, which takes reservations in the journal. Rounding within the day lets a holder
  draw up to a step, and then watch it.
- **Cost:** A file that fits the reported count and not the true one draws the rest, and then waits for the next day or fails. Before, it drew nothing. A count below 4 stays exact, because a refused request
  shows it for free. So a holder who drains the day's allowance learns how much others have drawn, and the time of the next draw. An invitation's holder sees each day's total.
- **Test:** `the_holders_of_a_shared_voucher_observe_no_draw_of_the_current_epoch`, `a_holder_of_a_published_link_observes_no_tip_of_another_source`,
  `an_invitee_knows_the_quota_that_other_holders_of_its_invitation_cannot_observe`.
