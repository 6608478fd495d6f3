# No revision ahead of the time

**Problem.** A restore outranks the routes that its backup lacks only because revisions grow with time. Two bugs broke that in the same way, by giving a peer a revision that
the time had not reached: [counting](bugs/quick-second-restore-keeps-absent-mailbox.md) one per mailbox, and [a fast clock](bugs/fast-clock-outranks-later-restore.md).

| Option, of which only the last was built | Result |
| --- | --- |
| Finer revisions | 32 bits allow about two per second until 2063, so links would need a new format |
| Renew only the routes that a conversation uses | Shortens the lead, and leaves it for a user with a mailbox per contact |
| The peer tells a lower route's owner the revision that it has | Repairs every case, also between two devices whose clocks differ. But the peer would write to routes that it has rejected, and so to old copies |
| Issue revisions without the time, and renew them at the check | A poll that precedes the check could not tell the lost device's routes from a copy's |
| Lower the unsent revisions at the check, and let an envelope wait for the rest | Chosen. With a right clock nothing changes but the wait |

**What stays.** A link is final once it is printed, so one from an unchecked, fast clock keeps its lead. `restore` connects first if it can. Guards accept an error of 10 s, so two
restores that are closer than the difference of two devices' clocks can still be misordered. A lead of over 256 is not waited for.
