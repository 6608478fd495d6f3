# A recovered member never learns the removal of a member that it has blocked

- **Found by:** A tester (a model), with the script `recovered-member-never-learns-removal-of-blocked-member`.
- **Symptom:** A member blocked another, and recovered. Its messages to the administrator waited for that member's removal, also after she had removed
  it.
- **Cause:** The hold kept the new route from the administrator, who needs it to send the removal.
- **Fix:** She gets the route, and [lists it only with the member's permission](../listed-routes.md).
- **Cost:** See there.
- **Test:** `a_recovered_member_learns_the_removal_of_a_member_that_it_has_blocked`.
