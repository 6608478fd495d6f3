# A stranger provokes an automatic reply, and obtains the successor of a retired mailbox

- **Found by:** A tester (a model), with the script `privacy/stranger-causes-automatic-reply` and
  `teams/stranger-obtains-successor-of-retired-mailbox`.
- **Symptom:** A stranger invited the user, removed it and restored a backup. The user only ran `receive`, and its client answered each restore. In
  0.4.0 the answer had the new link.
- **Cause:** A member reported its state in each new era, also for a membership that it had never answered, and the sender alone chooses both.
- **Fix:** [The consent gate](../consent.md) lets an unaccepted peer be told the end of a membership once, and only of one that the user has answered.
  An earlier change had stopped the move.
- **Cost:** A stranger that restores a backup from before the decline lists the user as invited again.
- **Test:** `a_stranger_that_invites_removes_and_restores_gets_no_answer`, `a_declined_invitation_of_a_stranger_is_answered_once`, and the property
  test in `consent_order.rs`.
