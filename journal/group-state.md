# Group state that only grows

Testers found 15 faults of groups in 0.4.0. Most had one of two causes: a client acknowledged input and then discarded it, or a later update deleted state that an
earlier message still needed. [The protocol](../docs/protocol.md#typed-content) has the resulting rules.

## Acknowledging

A stream now tells *arrived* from *acknowledged*. An arrival settles its number, so nothing is reported as missing, and only `release.rs` acknowledges a group's message or a file.
Direct texts keep the single write of their header, because they are always shown.

| Option | Result |
| --- | --- |
| Decide before the header whether the message is shown | Rejected: that needs the sender's contact, and for an instruction its whole effect |
| Leave a withheld number unsettled | Rejected: it is reported as missing, and repeated three times for nothing |
| Hide false confirmations at the sender, as 0.4.0 did for invitees | It cannot know what a member lacks. It remains only for invitees, whose devices acknowledged at once under 0.4.0 |
| Leave an invitation unacknowledged if another local identity has its group | Rejected: the acknowledgements would show that both have one owner |

A message after the end of a membership can still belong to a new one, since no header names the membership. It is therefore kept: until a complete poll has found no invitation,
or for the next epoch if a third party must announce it. Keeping it for 40 days would report it as `pending` for that long after every ordinary removal.

## The member list

Each entry has the rank of the latest update that listed it, and the list has a minimum rank, which a whole list or a new membership raises. Entries below it select no recipient,
and still identify authors. That one number replaces the clearing of the list, and covers restores, eras and second invitations alike.

| Option | Result |
| --- | --- |
| Tags of the era and of the own membership per entry | Equivalent, with two comparisons and a separate state for an incomplete list |
| A member count in each update | Rejected: a missing addition and a missing removal cancel out |
| A hash of the members in each update | Rejected: a member can know a removal that a restored administrator lacks |
| An index and a count in each part of a whole list | Chosen |
| Refusing a send until the list is whole | Rejected: the administrator may be offline for days, and she can be reached at once |

## The removals of a revoked device

A removal must survive a recovery, and a thief must not be able to empty the group later. Its timestamps are forgeable, so two bounds remain: the envelope's epoch, and that
everything saved before the recovery is fetched by the first complete poll that has the new era.

My first version compared the time of the last complete poll. An existing test failed, because that time is not recorded under an overdue directory, which left the thief the
whole epoch while the validators were down. A marker that each complete poll clears has no such gap.

## The property test

It now seeds the tokens and the scheduler, and a second test checks that a seed determines its run. An oracle without client code checks the texts that are written during the run.
A text is excused only for a pair in which the recipient or the administrator has restored an *old* backup or recovered, or the recipient has deleted the group.
The first 120 new seeds found [one more fault](bugs/recovered-administrator-omits-dismissal.md).
