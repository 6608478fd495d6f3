# The route that an administrator lists

**Problem.** An administrator listed the latest route that she had of a member, from any source. To keep a new link from a blocked member, a client
therefore held all its messages to her. A tester (a model) showed that this deadlocks after a recovery, and that she also learns the route from another group.

| Option | Result |
| --- | --- |
| End the hold at a recovery | Rejected: a recovery is the remedy against an abuser who has had the device |
| Send the removal to the revoked mailbox | Rejected: its thief reads it |
| A report that forbids the listing | Rejected: a direct message or another group's list can overtake it |
| A report that names the members who must not get the route | Rejected: it tells the administrator who is blocked |
| A report that permits the listing, by containing the member's own route | Chosen. No order of arrival lists a mailbox without it, and the field exists |

A membership now has the route at which the administrator writes, the permitted one, and the listed one. A new certificate or revision of the permitted mailbox
is listed without a report, because neither makes a member send one.

A report with the route can be queued before the block. The gate of each seal holds it, and the next synchronization replaces it by one without the route.
My first version counted a blocked member as knowing the mailbox once its conversation was moved. The test of that order failed, because the block withdraws the announcement.

**Cost.** A report is one route longer. The administrator can infer that the member blocks someone. Until the block or the membership ends, the other members get the route
only from its owner. An upgrade from 0.4.0 sends one report if the administrator has not acknowledged a move.

## A blocked contact that joins later (open)

A report permits a route for all later members. Three repairs were considered, and none was built:

| Option | Result |
| --- | --- |
| Withhold the route while any contact is blocked | Each later member gets a retired mailbox, and its first messages are lost |
| Report hashes of the blocked identities | The administrator can test every identity that she knows |
| Permit the route only for the members that its owner has seen, and list it without a route to the others until its next report | Loses and discloses nothing. It needs entries without any route, a report per join, and pending copies for a newcomer while the owner is offline |
