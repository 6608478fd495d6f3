# The promise check for teams, recoveries and absences

[The earlier check](promise-check.md) covered direct texts only. A model that wrote none of the product listed what the brief and the manual now promise,
and added `local-teams` to `tools/promise-check`.

## What is promised

| Promise | Source | Check |
| --- | --- | --- |
| P1: a saved message can be rebuilt while at most n − k holders are lost | Brief | `durability`, `outbox` |
| P2: at most once and intact, or `pending`. A file arrives intact or not at all, also after a kill | Brief, teams | `uniqueness`, `integrity` |
| P3: only the mailbox's owner can fetch | Brief | `integrity`, for honest clients only |
| P4, P7: credit is paid once, comes from escrow, and the supply is constant | Brief, credit | `credit`, and `local` for the receipts |
| P5: deletion finishes soon after a fault | Brief | Only `local` |
| P6: no relay links correspondents or days | Brief | Not here: `linkability` and `shared-guard` |
| `receive` exits with 0 only if it has missed no saved message. Any other command does only if nothing is pending | Command line | `completeness`, `exit codes` |
| `confirmed` and `missing` are true | Conversations | `confirmations`, `missing` |
| A message that expired unread arrives once when both sides are back | Conversations | `durability` |
| From 2 minutes after `recover`, nothing reaches the seized device, and nothing of it has the owner's name | Safety | `revocations`, `names` |
| After a recovery from a backup, the thief's earlier messages are marked | Identities | `forgery marks` |
| A removed member gets nothing from anyone who knows of the removal, and a removal survives restores and recoveries | Teams | `removals`, `probes` |
| A message with a timer is erased at all ends, and is in no backup | Teams | `timers`, `backups` |
| A restored issuer grants no quota twice | Issuer | `quota`, which sees only each device's own samples |
| A restored client sends nothing until its contacts are checked; blocks; invitations; a stranger's disk share; `wipe`; the final repeat after 31 days; a recovery of the ledger | Several | Not here: the product's tests |

## Design

Five teams of five users run for 24 epochs of 10 s, which is the least that holds both a revocation's 2 minutes and an expiry. Each team follows a script with random times, while
its devices run random commands. A thief is the seized data directory, which just carries on. A third of the devices have a daemon beside their commands.

| Option | Result |
| --- | --- |
| Random group changes against a model of the group | Not built: the model would repeat the product's merge, and `group_order.rs` has such a test |
| Scripts with known final members, and rules that hold at any time | Chosen. Every device finally sends a probe to its group and to each contact |
| Only daemons, which need no key derivation per command | Rejected: exit codes and kills in mid-command are what no other check covers. A command costs about 0.2 s of CPU time, which limits a run to about 800 messages |

A removed member's honest client hides what it gets, so its history proves little. The check therefore reads the sender's list of copies, and lets the removed member return to a snapshot
in which it is still a member.

## Errors of the checker

Each was corrected before the check was committed.

| Report | Cause | Rule now |
| --- | --- | --- |
| A lost message and two false `missing` | A device that drew no `receive` for 70 s is absent, although no script says so | Expiry follows from the recorded polls |
| A `failed` message in the last history | A removal withdraws pending copies | Allowed only for a copy whose sender or recipient has departed |
| `confirmed` before the delivery | The device had the copy and hid it: it was removed, or did not know the sender yet | Allowed in those two cases. The sender cannot tell until it learns of the removal |
| "no relay answered" | Ten or twelve relays of the forwarding phase were down | Allowed while most of one phase has failed |
| Exit code 255 | `Process.send_signal` reaped the process before asyncio did | `os.kill` |

Another model then reviewed these rules. It accepted `may_be_hidden`, and found four that excused more than the manual allows. Each now has a test with a planted violation.

| Rule | It excused | It now requires |
| --- | --- | --- |
| `is_due` | A lost group message after any later departure, and every loss to an invitee | Delivery if the recipient stayed until a complete poll, and of the administrator's messages to an invitee that accepts |
| `is_withdrawn` | Any failure, even before the departure | An earlier departure. `send` must also give the reason `EndedMembership`; a history has no reason |
| `check_missing_reports` | Every `missing` after one polling gap | That the message was saved, is undelivered, and expired without a complete poll |
| `is_expected_error` | Any error that names the group | An error of non-membership from a non-member, or of a revoked list after the administrator's `recover` |

The stricter rules report nothing in four stored records: both of 5d6fa148, and both final runs. Those have 10 due copies for invitees, and no `send` with a failed copy.
**The rule for `missing` is still too loose for 642 of their 734 reports.** Those have a null id or one that no recorded text or file has, as with chunks and automatic messages, so any earlier gap excuses them.

## Runs

All are local, with release builds, on 32 shared vCPUs at a load average of 70 to 190. *Faults* counts those of nodes, daemons and clients, and killed commands.

| Commit | Mode | Commands | Sent | Delivered | Faults | Result |
| --- | --- | --- | --- | --- | --- | --- |
| f4fde224 | `local` | | 881 | 880 | 38 | Passed. The other send returned nothing |
| f4fde224 | `local --rate 60` | | 3,378 | 3,377 | 38 | Passed |
| f4fde224 | `local-rollback` | | 376 | 372 | 42 rollbacks | Passed |
| f4fde224 | The same with 9 pairs, 5% of datagrams lost | | 305 | 303 | 30 rollbacks | Passed |
| f4fde224 | `local`, 5% lost | | 921 | 921 | 38 | Failed the credit limit and erasure; see below |
| f4fde224 | `local --rate 60`, 5% lost | | 3,391 | 3,390 | 38 | Failed coverage; see below |
| f4fde224 | Teams, seeds 1 and 2, without old client disks | 5,402 | 868 | 1,068 | 768 | The checker's errors above, and one unanswered `receive` 0.6 s after the end of an outage, on a starved machine |
| f4fde224 | Teams, seeds 3 and 4 | 9,338 | 1,643 | 2,366 | 886 | Passed, seed 3 after the rule for outages |
| f4fde224 | Teams, seed 5, 3% lost | 2,525 | 402 | 481 | 386 | Failed coverage: no backup had a timer beside it. The script now ensures one |
| e9d6692a | Teams, seed 6 | 4,400 | 782 | 1,116 | 407 | **An administrator with an old disk kept a removed member** |
| cad6add3 | Teams, seed 7 | 4,041 | 751 | 1,014 | 339 | **The same, and a member with an old disk never showed two saved messages** |
| cad6add3 | `local` | | 894 | 894 | 38 | Passed |
| cad6add3 | `local-rollback` | | 340 | 340 | 35 rollbacks | Passed |
| 5d6fa148 | Teams, seed 7 again | 4,410 | 834 | 1,108 | 352 | Passed, after the fix in b12d2084 |
| 5d6fa148 | Teams, seed 8 | 4,184 | 777 | 1,055 | 424 | Passed |
| 5d6fa148 | `local` | | 908 | 908 | 38 | Passed |
| 5d6fa148 | `local-rollback` | | 407 | 405 | 39 rollbacks | Passed |

**`local` does not hold under loss, and was not changed.** With 5% of datagrams dropped by `nft`, 5,620 receipts were paid against its limit of 5,260, and 81 fragments remained.
The daemons had saved over 200 messages that nobody sent. They were reports: a busy daemon then has few complete rounds, and seven epochs are only 42 s. The fragments went when the offline
clients polled. The check counts no automatic message, so it needs a lossless network or longer epochs. Without faults, a busy daemon under that loss went up to 83 s without recording a complete fetch.

At 60 messages a second with that loss, sends stalled for up to 20 s from the issuer's outage of 6 s on, against 3.7 s without loss. Their abandoned seals failed the coverage. The stall was not traced.

## Findings

| Finding | Found by |
| --- | --- |
| A client that returns with a copy of its data directory forks its streams, but did not resynchronize its groups as `restore` does. An administrator sealed to a removed member forever, and a member withheld a later member's messages. b12d2084 fixes it: a script that had failed 6 of 6 times then converged in 3 of 3, within two rounds of messages | `probes`, `durability` |
| A copy that a removal had withdrawn made the whole entry `failed`, although every member had confirmed it | `outbox` |
| A send that the sender's own removal interrupted gave the reason "unknown message" | `exit codes` |
| A removal that was pending stayed in the outbox during the administrator's later sends to the group | By hand |
| A killed `history export` left part of the plaintext in a hidden file | By hand |
| If the administrator and every remaining member restore backups from before a removal, the removed member is back, because nobody has the proof | By hand |

231bb04c addresses the withdrawn copies and the pending removal. At 5d6fa148 a send to the group saved that removal. The manual now states the last case.
The reason and the export were not tried again.

These earlier fixes held by hand at f4fde224: an invitee's timer, no confirmation from a declining or blocking member, the refusal of sends under a revoked list, no new link for a removed member,
and a notice for a timer beside a change of members. A file of 6 MB arrived intact through 25 rounds of kills at both ends and several rollovers. Killed group changes converged in 8 of 8 rounds.
The [fixes of chains](holder-chains.md#what-failed) need a lying relay, so a user cannot repeat them. Only their tests cover those.
