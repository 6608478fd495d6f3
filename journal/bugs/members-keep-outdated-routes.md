# Members keep outdated routes, and a blocked contact gets a new one

- **Found by:** A model tester, on real processes. The last case was a known issue.
- **Symptoms:** Group messages were saved and lost after a member restored to before a move, and when their sender had been added again or had removed the contact of a member
  with a withheld route. Copies stayed `pending` after such a member returned to the listed mailbox, and between two that had both recovered. A blocked contact got the new link
  if it had joined after the backup of a recovered member, or joined after the move.
- **Cause:** The administrator passed on only changes of the listed mailbox, and a member withheld its route only from the blocked members in its own list.
- **Fix:** [Redacted routes](../listed-routes.md#redacted-routes), which also has the cost.
- **Tests:** `blocks::listed_routes`. Its seeded test moves, restores and recovers three members in a random order.
