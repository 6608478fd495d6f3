# A blocked member obtains the user's new link from the administrator

- **Found by:** A tester (a model), with the script `privacy/blocked-member-obtains-successor-link`.
- **Symptom:** A user blocked an abuser in one of its groups, and retired its mailbox or recovered. The administrator passed the new link on to the
  abuser.
- **Cause:** An administrator lists the latest route that it has of each member, and does not know their blocks.
- **Fix:** While a blocked contact is a member, nothing with a new mailbox is sealed for the administrator. The reason names the group.
- **Cost:** Direct messages to that administrator wait too, and the retired mailbox keeps receiving, until the user leaves, the member is removed, or
  it is unblocked. A member that joins later gets the link.
- **Test:** `an_administrator_gets_a_new_link_only_once_it_would_pass_it_to_no_blocked_member`.
