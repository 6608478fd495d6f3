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

A report with the route can be queued before the block. The gate of each seal holds it, and the next synchronization replaces it.
My first version counted a blocked member as knowing the mailbox once its conversation was moved. The test of that order failed, because the block withdraws the announcement.

## Redacted routes

At first the administrator kept listing the last permitted route, marked as outdated, and a permission covered all later members. A tester (a model) found
[five faults](bugs/members-keep-outdated-routes.md) in that, and a blocked contact that joined later got the new link.

Now each entry has the member's current route, and every change of it is passed on. Where it is not permitted, it has no mailbox, and members seal no copy to a lower one.
A member withholds its route while any related blocked contact lacks it, and reports it to each unblocked member itself. That replaced the listed route, the list of moved
members, the outdated revisions, and a special announcement.

| Option | Result |
| --- | --- |
| Report hashes of the blocked identities | Rejected: the administrator can test every identity that she knows |
| A route to a dummy mailbox | Rejected: a client that took it for real would lose messages. A redacted route fails every verification |
| Always permit the route for a list of members | Rejected: the omission tells the administrator who is blocked |
| Permit it only for the members whose own route the reporter lacks | Chosen. Two members that both withhold could otherwise never reach each other |
| Withhold for a block at any identity | Rejected: a source that is blocked at a tip line could see the effect as an administrator |

**Cost.** A member's restore costs the administrator a token per member. A member that withholds pays a token per member, and again whenever either route changes, and a new
member's copies to it are `pending` until it polls. The administrator can infer that it blocks someone, and whom if that member withholds too and is never told.

**Limits.** A contact that joins before the administrator has the report of its block gets the link, as does one that a restored administrator adds before the member's next report.
