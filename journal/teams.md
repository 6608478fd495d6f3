# Joins, groups, files and timers

[Teams](../docs/teams.md) describes the result, and has the current measurements.

## One mechanism

All four features travel in ordinary numbered messages, whose kind says how to decode the body. Instructions and chunks are *unlisted*: they have no entry in the history.
Streams therefore number, confirm and repeat them, the outbox holds them back from a revoked device, and relays see nothing new.

| Option | Result |
| --- | --- |
| Unnumbered control messages | Rejected: a lost removal would go unnoticed, and each feature would need its own repeats |
| Fields in the conversation header | Rejected for all but the group's id and the timer, which each message needs: a header's lists are truncated to the padding |
| Numbered messages with a kind | Chosen. They arrive in any order, so every instruction must commute with the others |

## Groups

**Changes are sent as differences.** A list of 100 members takes 25 tokens. Sending it to each member at each acceptance costs O(n³) tokens for building a group, about 80,000.
The administrator records what each member has been sent, and the acceptances of one poll share their messages. Building a group of 100 in one poll takes about 2,500.

**A version counter cannot order the changes,** because a restored administrator reuses versions, and a thief chooses any. An *era*, which is the certificate's generation and the time
of the last restore, ranks first. A later era replaces the list, which drops the members that a thief added.

**That alone would bring removed members back** from an old backup. A membership's id is therefore the hash of a secret, which the administrator reveals to end it. Any member can prove
a removal to a restored administrator, and none can forge one. The price is that a thief's removals stand too, and those members must be invited again.

**A message from an unknown member is withheld,** not shown as a stranger's. The update that introduces its sender may simply arrive later.

**Open: seed 69 of the property test fails.** The test runs the seeds 0 to 23. In seed 69 a member leaves, backs up and recovers before the administrator's next poll. By my reading of
the trace, the administrator ignores the revoked device's report, and `Participation::record_restore` repeats only a report of membership. Repeating the other kind would give the new link to any
administrator that withholds its removal, which is why it is not a one-line fix.

## Files

**Chunks of 16 KiB, each a message of its own.** One message of 10 MiB would be sealed in memory, be sealed and paid again at a rollover, and be repeated whole for one lost envelope.
Chunks enter the outbox only as the earlier ones are saved. The descriptor goes last, so the file is saved exactly when it is. The number of chunks in flight adapts to their delay,
because a fixed window is either slow on a fast link or blocks short messages on a slow one.

**The tokens were the bottleneck, but not as I first guessed.** Saving 2 MiB behind a round trip of 150 ms, with `tools/slow-links/run-teams` on a shared machine:

| Version | Seconds |
| --- | --- |
| All tokens first, then the chunks (development build) | 11.5 |
| Tokens fetched while chunks are sent | 11.1 to 11.2 |
| The same over TCP | 11.0 |
| The same with a round trip of 10 ms | 6.7 |
| 512 tokens in flight in place of 128 (3 runs) | 6.4 to 7.3 |

I expected the overlap to save the tokens' share, and it saved nothing, because their share was all of it. An issuer answers only after it has written its
[debit log](issuer-debit-log.md), every 200 ms, so a round takes two such periods at this delay.

**That change exposed a slow path.** About 5 of 58 sends to a group took 5 to 7.5 s in place of 2.5. A packet trace of one showed 5.5 s of token requests, 32 per round:
the previous process had exited during a refill, and its open batches were completed by a single task. They now have the concurrency of a new redemption.

## Timers

A timer starts at the save for the sender, and at the delivery for the recipient. Starting at the sender's timestamp would erase messages before an offline recipient has seen them, and
starting at the first read would keep a seized phone's unread messages forever.

A backup is written from a transaction that deletes the timed messages, and is then rolled back. The code that erases a message is thus the only one that must know all its records.
