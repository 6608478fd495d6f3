# A block answers a stranger's invitation

- **Found by:** A tester (a model), with the script `block-answers-strangers-invitation`.
- **Symptom:** A stranger invited two of a user's identities. When the user blocked it, both declined with one timestamp. Release 0.4.0 sent nothing.
- **Cause:** `end_lost_memberships` also left an unanswered invitation, and the end of a membership is sent despite a block.
- **Fix:** A block ends only a membership that the user has accepted.
- **Cost:** The invitation stays in the list of groups until the user deletes it.
- **Test:** `a_block_does_not_answer_an_invitation`.
