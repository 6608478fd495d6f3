# Agreeing on a route, and vouching after a recovery

## Problem

A peer selects the highest route that it has from links, envelopes and member lists. Its owner tracked only one route per
conversation, so it did not know where the peer wrote. Thirteen bugs followed, most of them lost messages. Six more came
from the recipient inferring a lost device's messages from the order in which its streams had arrived.

## Decisions

- **Each envelope proves its route,** in 12 bytes. Accepting any local identity in any mailbox would need no proof, but
  would let the holder of two links test whether they have one owner.
- **One table has the highest revision per identity and mailbox.** `save_contact` and `save_binding` fill it, so no
  caller can forget a route. It replaces `select_initial_revision`, the revisions per operation, the rule for a
  successor's mailbox, and the exception for named members.
- **A revision above the store's last one is not adopted.** Adopting it would repair a rolled-back store, but would also
  hide a running copy, which the peer reports as a conflict because the owner keeps the lower revision.
- **Generation 0 does not outrank generation 1.** Ranking the two by revision would let a backup from before the code
  move its contacts, and so its thief too. Such a move is a conflict instead: nothing is lost, and nobody is moved.
  `recovery create` renews the routes of an identity that has moved, so that one device causes no such conflict.
- **`RouteStatus` stays.** Without a proof, as in the waiting envelopes of 0.4.0, only its times order two envelopes.
- **The vouched streams are the body of control messages.** An instruction would cost a second token per contact, and
  would need its own repeats. An announcement is already repeated, and each confirmation repeats the statement for nothing.
- **A retirement also tells the peers that may have selected its mailbox.** Telling all contacts of the identity would
  be simpler, but retiring the mailbox of one abuser would then cost a token for every other contact.
- **Generations 0 and 1 share one activity.** At first only the two routes were compared. Seed 85 showed that a route
  of generation 0 can lose to one with the same mailbox, and be forgotten before the contradicting one arrives.

## Revisions and time

A restore must outrank what its backup lacks, so its revision must grow with time. Rejected:

- Random noise breaks that order for two restores in quick succession.
- A secret rate per identity keeps the ratio of two intervals equal in all identities.
- A revision at each identity's first send still coincides when `contact list` makes several report.

The drift is a secret nondecreasing function with a random slope at every scale. Over an hour, a day or a month, the
middle half of 100 identities' growths spans more than a third of the interval. An observer of two links still sees that
both revisions changed between two messages.

## What stays

- A peer that holds only a retired link, and first writes after that mailbox has stopped receiving, reaches nobody. The owner's next message or current link repairs it.
  A peer that was moved, and is restored to before that, [is told again](bugs/restored-contact-writes-to-retired-mailbox.md).
- After the restore of a backup from before the code, an old link of generation 1 can still select a mailbox that the
  backup lacks. The owner's next message then shows the conflict.
