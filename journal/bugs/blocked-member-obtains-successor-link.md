# A blocked member obtains the user's new link from the administrator

- **Found by:** A tester (a model), with the script `privacy/blocked-member-obtains-successor-link`.
- **Symptom:** A user blocked an abuser in one of its groups, and retired its mailbox or recovered. The administrator passed the new link on to the
  abuser.
- **Cause:** An administrator lists the latest route that it has of each member, and does not know their blocks.
- **Fix:** The administrator lists [only a mailbox that the member has permitted](../listed-routes.md). The first fix held all messages to her, and
  [deadlocked](recovered-member-never-learns-removal-of-blocked-member.md).
- **Cost:** See there. A member that joins later gets a link that is already listed.
- **Test:** `an_administrator_passes_a_new_link_to_no_blocked_member`.
