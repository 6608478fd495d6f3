# Absent holders and closed addresses

## Problem

Model testers lost a message with only two of five holders gone. Relays confirmed repairs that had not happened, because only departures and some
lost disks counted, and the client then closed the epoch for good. [Complete polls](complete-polls.md) had argued that a false confirmation loses
no message that still exists. That was wrong.

## Closing

| Option | Result |
| --- | --- |
| Reopen when k unread members have been active | Chosen, but not enough: in a model it left 145 of 497 losses, whose holders returned unlisted |
| Also reopen at the ages of 4 and 7 epochs | Not built: a week of joint departures would then make polls incomplete, where a day's do now |
| **Also relist at those ages, and reopen only for a fragment** | Chosen. 48 of 5,334 routine polls did so in three compressed weeks of churn |

A relisting is an ordinary fetch, so a full poll can wait for its deferred relays on a small network. A device that polls rarely can miss the second one.
The first version waited for 04:00 even in the last hour before the expiry, which its property test found.

## Detecting a rollback

| Option | Result |
| --- | --- |
| Count every restart as a loss | A restart of the network makes polls incomplete for a week |
| A counter outside `state/` | Misses a restored data directory or machine |
| Validators remember a number from the heartbeats | Not built. It narrows the gap on an idle relay from a minute to 15 s, but fails while they are down |
| Peers remember a count of commits | It would show every peer the second of each put |
| **Peers remember a version that rises with time** | Chosen. The catch-up gets their reports before the relay answers a fetch |

## Dating a loss

A loss gets the time of the first directory that is newer than its detection, and is stored. Release 0.4.0 used the start of the process, so each
restart renewed an old loss. Four such relays could then have stopped a group.

A wrong guess: that a store without `first_intact_epoch` has replaced a lost one. Two upgrade fixtures are networks whose relays had never decided that.
All 24 reported a loss, and no poll was complete. Such a store of an earlier release now counts as the first.

## The false listing

A scan now always allows for one, so one undetected loss beside four departures is not confirmed. That was too costly while only a holder's confirming
scans knew the abandoned seals. With 2-of-3 it would stop a group at two overlapping departures, so such codings keep the former rule.
Copying each partial envelope's manifest to n members would remove the memory of seals too. It was not built.

## Costs

- Four overlapping absences for good stop a group's confirmations, where it took five. A model gives 0.07 points more incomplete polls. Three weeks with
  `--compression 4` had none in 2,673.
- A slot that a power loss has torn counts as a loss of every group, since nothing tells it from damage. Four members with one at the same time
  make polls incomplete for up to a week.
- After a loss of its whole store, a relay scans every group once. Each relay makes one commit every 15 s. Peer packets have 8 more bytes.
- A confirming scan asks the holders for a second summary. The repair time in a fetch has steps of 32 s in place of 22 s.

## Changed tests

| Test | Change |
| --- | --- |
| `a_wiped_relay_gives_no_final_response_for_an_epoch_that_it_may_have_lost` | A repaired loss no longer prevents final responses. `a_wiped_relay_gives_no_final_response_before_its_loss_is_repaired` blocks the repair |
| `confirms_joint_departures_only_if_no_envelope_can_have_been_lost` | Its two cases with four departures now expect no confirmation. One with three was added |
| `gullwing-bench completeness` | Counts fetches from the age of 4 epochs as `relistings`, not as polls of closed epochs |

The simulator's `unrepaired` check omits an envelope whose slot was damaged at a running relay, which is a new fault. In seed 100013 nothing had read two such slots yet.

## Left for later

Both have been fixed since: [the clock](bugs/shared-wrong-clock-saves-into-future-epoch.md) and [the envelope](bugs/invented-envelope-reported-as-missing.md).

- `saved` still trusts a clock that the sender shares with the relays while the validators are down. Requiring certified time makes every send `pending` after
  a rollover in such an outage, and needs a further state for files, moves and timers.
- A holder's invented envelope still becomes a `missing` report. Only a new field in the seal could tell it from a message that has lost its other holders.
