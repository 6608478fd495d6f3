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

### Convergence after restores

Seeds 69, 91 and 192 of the property test failed, and the manual listed seven cases that needed the user. Seed 91 failed only in 6 of 9 runs because the test's tokens came from an
unseeded generator, and a token determines its envelope's id and so the order of a listing. The test also exchanged all links before its check, which hid every fault of a stale link.

All had one cause: a party sent its state only when *it* knew of a change, and a restore is a change that the other side cannot see. Now each pair sends its whole state whenever either
end has another route, and a restore tells its route to the named contacts.

| Fault | Cause | Fix |
| --- | --- | --- |
| Seed 91: a member never gets its group again | Its backup had no group, so nothing made it write, and the administrator never saw the new route | The restore's message to each named contact |
| Seeds 69 and 192: a departed member stays listed | The leave came from a device that was revoked before the administrator read it | Any answer is repeated until an update ends the membership |
| Members that the administrator's backup lacks were not told | Their reports and messages were ignored | A dismissal, which is an ordinary removal of a membership that nobody had |
| A restored device wrote to a removed member | Nothing held its copies | A hold until the administrator, or for the administrator another member, has answered |
| A removal that arrived after the report of a new era was never reported | Found by the new test of the hold | It renews the report, and reports wait for the end of the poll |
| A blocked administrator or member was not told | A block withdrew every message | What ends a membership is sealed once despite the block |

| Rejected option | Why |
| --- | --- |
| Honouring a leave from a revoked device | Its thief could eject the recovered member |
| Repeating a leave from the new mailbox to any administrator | One that withholds the removal would get the new link. Only a member moves its conversation, so only a named administrator gets the repeat |
| Answering any message to an unknown group | Anyone with the link could test whether the device is online |
| Returning the route's revision in place of `requested_at` | A long report has no room for its route, and an acknowledged route is not announced, so the hold could last forever |
| Members that tell the dropped ones | A list arrives in parts of 20, so each member would write to up to 80 that are only not listed yet |
| A recovered member that asks every member for the administrator | Its backup may list a removed one, which would get the new link. It asks only named members, which get that anyway |

Without the exchange of links, 6 of the seeds 0 to 799 failed: a restored administrator had only the revoked link of someone who had recovered. Members now report such routes
even if the list lacks their owner. An invitee that nobody else knows is still reached only after its next message, as any contact is, and the test lets it write one. All 800 seeds pass.

An independent check on real processes then found the same faults for a copied data directory, which changes no route. A header that shows a stream's numbers as foreign, or a confirmed
instruction as missing, now counts as a restore of that end. A member can forge that, so it starts at most two eras per epoch, and only the administrator's claim holds a member's copies.

The administrator's hold is no proof: the one member that answers may itself lack the removal. Waiting for all would stop a group for one phone that is off.

**An idempotency key outlives its message.** The repeat of an erased message sent nothing, but failed with "unknown message", which invites a caller to send it under a new key.
It now reports the save. The hash of the text stays erased, because a guess could be tested against it, so only the recipient is compared.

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

**Memory is bounded by the fetch's queues, but not near the file's size.** Anonymous memory, sampled each second on loopback:

| Command | Peak in MB |
| --- | --- |
| Save 10 MiB, after the key derivation (5 runs) | 53 to 76 |
| Receive 10 MiB (2 runs) | 116 and 132 |
| Receive 3 × 10 MiB | 160, and about 135 during the last 40 of 75 s |

By my reading, the growth is the queue of acknowledgements, of which 25,000 may wait and 2,560 be in flight, beside 2,048 unopened envelopes. No heap profile confirms that, and lower limits were not
tried: they belong to every backlog's path, whose speed they set.

## Timers

A timer starts at the save for the sender, and at the delivery for the recipient. Starting at the sender's timestamp would erase messages before an offline recipient has seen them, and
starting at the first read would keep a seized phone's unread messages forever.

A backup is written from a transaction that deletes the timed messages, and is then rolled back. The code that erases a message is thus the only one that must know all its records.
