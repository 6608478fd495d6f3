# A route that a block keeps out of the list loses a new member's messages

- **Found by:** A model tester, on real processes. No release had it.
- **Symptom:** Bob blocked a member and retired his mailbox. Erin joined later, and her saved messages went to that mailbox. So did those of earlier members if he had moved
  only the administrator.
- **Cause:** The administrator [keeps listing](../listed-routes.md) the former route, and Bob announced the new one only in conversations that the retirement moved.
- **Fix:** While his route is withheld, he announces it to every unblocked member that may lack it. That alone left what Erin wrote before his next poll, so an update also marks
  the entry as moved. A member without a route of his then holds its copies until his announcement.
- **Cost:** A token per such member, and 4 bytes per update. A new member learns that he has a withheld route. Two members with withheld routes that have never had each other's
  cannot write to each other until one of the blocks ends; their copies are `pending`.
- **Tests:** `a_new_member_is_told_the_route_that_a_block_keeps_out_of_the_list`, `a_new_member_reaches_one_with_a_withheld_route_that_has_not_polled_since`,
  `the_members_follow_a_move_of_the_administrator_that_a_block_keeps_out_of_the_list`.
