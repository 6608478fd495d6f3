# A removal gives a blocked member the new link

- **Found by:** A tester (a model), with the script `removal-gives-blocked-member-new-link`.
- **Symptom:** An administrator retired her mailbox offline, and blocked a member. Its removal carried her new link. Release 0.4.0 did not send it.
- **Cause:** The end of a membership is sent despite a block, and every envelope carried the current route.
- **Fix:** An envelope for a blocked contact has no route or advertised key unless the contact has written to that route. A block discards the stored
  seal of a pending ending.
- **Cost:** A discarded seal costs a token. The blocked contact sees that the route has a later revision.
- **Test:** `the_end_of_a_membership_gives_a_blocked_contact_no_new_link`.
