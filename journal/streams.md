# Streams, absences and the outbox

## The problem

A restored sender reused its sequence numbers. The recipient inferred the fork from numbers, predecessor ids and a flag on timestamps, and a reply
carried up to 140 prefix checksums in the hope that one ended where the backup did. That took 1,418 lines in `conversation*`, and still had three
expected-to-fail rows: a backup that lacked over 130 messages, the order after a restore, and a pending message that was reported as missing.
Separately, a shutdown of over 7 days lost every waiting message, and the outbox waited for up to an hour in case a notice of a move was unfetched.

## Decisions

**Headers state only positive facts.** The old header said "everything up to N is saved", and listed exceptions as far as the padding allowed. A truncated
list was then a false statement, and a deleted pending message needed a notice for one token. The new header lists saved ranges. Truncation can only delay a
report, and the notices are gone. Acknowledgements have an `omitted_sequence`, so that "not listed" means "not received" only above it.

The cost: a number that is deleted between two others stays a hole, and splits one range for good. The last number is reused if it was never sealed, which
covers failed sends. A lost message below such a hole is reported without its id. A message that is saved late and then lost is reported only once a later header states it.

**The XOR checksum stays.** I first meant to acknowledge a range by its last id alone, since each message names its predecessor. That confirms falsely if
two copies of a directory resend one failed message under the same number, after different predecessors. Waiting envelopes of the old formats need the checksum too.

**One query replaces the prefixes.** It names the last unconfirmed message of a closed stream, and also states that the stream's tail was saved.
The first reply after a restore therefore no longer confirms a short forgotten run, but one automatic exchange confirms any length (tested with 1,100).

**Any header triggers the repeat of expired messages.** The options were:

| Option | Result |
| --- | --- |
| The report carries the time of the last complete poll | Rejected: the same time in the headers of two identities links them |
| The sender probes each contact whose message expired unconfirmed | Rejected: up to 4 tokens for the last message of every conversation, and the answers still coincide |
| The sender compares its save's expiry with the header's epoch | Chosen: a message that expired before a header was sealed, and that the header lacks, is lost. It needs no field |

A report is then just a control message that requests a confirmation. The recipient stores one epoch, the oldest that no complete poll has covered,
which treats an interrupted catch-up like an absence. The window is 30 epochs after the expiry, not after the save: a message can wait for
6 days before a shutdown of 30, and the exchange afterwards takes time too.

**Only the default identity reports by itself.** Two newsrooms that get reports from two pseudonyms within 10 minutes, after the same 10 days of silence, can link them.
A longer random delay does not help, because reports are rare.

**Every unconfirmed message has one final repeat.** With reports alone, a shutdown still lost the messages to a pseudonym, and those from a stranger, which include every tip.
The options were compared by argument, not built:

| Option | What it shows of the recipient | Tokens |
| --- | --- | --- |
| Each identity reports, after a delay of days | An absence that ended in those days, which few people have | 1 per contact and absence |
| Each identity reports periodically, absent or not | The same, as a missed report, unless the period is much longer than an absence. Also that a source is still active | 1 per contact and period, forever |
| The sender repeats once per retention | Nothing | 4 more per unconfirmed message |
| The sender repeats once, on day 31 (chosen) | Nothing | 1 more per unconfirmed message |

Any scheme in which the recipient speaks within a bounded time shows its return, and none serves strangers. A repeat on day 31 is retained until day 38, and a shutdown of 30 days that began within the
first retention has ended by day 37. The price is a wait of up to a month, and twice the tokens for traffic that is never answered, such as a broadcast without `--confirm`. A header could exempt recipients
that report, but would tell each contact whether it has the default identity. The repeats of one sender's identities could coincide, so one identity makes them per day.
A first version would have delivered what a block had discarded, once the sender was unblocked.

**A stream that another copy may have continued is repeated only within its retention.** Its backup may lack confirmations, so a thief's empty report would otherwise get 38 days of
messages that were confirmed and deleted.

**The timestamps of a stream do not decrease.** Otherwise a copied directory whose common numbers are lost has the same envelopes as a clock that was set back. The sender moves a timestamp
between those of its sealed neighbours, which it has revealed anyway, and the transaction of the seal checks that. A flag in the header, as at a67b550, needs the same state and another format.
When a stream first shows a fork, its stored messages get new positions. This costs one small record per seal and per save.

**A removed conversation keeps its ranges,** under a hash of the local identity and the stream id. This replaces the global "untracked" number and ids, which made one
`missing` line stand for several messages. The device already kept the ids of those messages, which identify their sender no less.

**The hold is deleted.** The revocation log decides, so the outbox does not depend on the sender's own mailbox. A poll still fetches before it sends, and a follower
polls once after an outage, because an announcement is the only protection while the validators are down.

## What the tests found

| Test | Fault |
| --- | --- |
| Pure property test with four copies of one store | The search for a queried message stopped after 8 ranges of other copies. Two lost messages with one number gave one report |
| Restored sender, backlog in random order | A query that arrived before its message was forgotten, and the ranges then merged across it. The pure test had asked only afterwards |
| Blocked and removed contact | No conversation recorded the discarded numbers, so they were missing after the contact was added again |
| Follower after an hour offline | Without its poll, the outbox overtook a waiting announcement. I had deleted that poll with the hold |
| Slow connections, failed guard class | The first lookup of a recipient used the default half of the guards. That cost a second handshake, and 10.7 s instead of under 7 s at a rollover |

A wrong guess: the test of an interrupted catch-up failed because no report seemed to be sent. The test had rewritten the relays' past activity, after which
neither client obtained a later directory, and so the key of the report's token. With an ordinary departure of those relays it passes.

## Limits

- A copied data directory whose lost messages reuse numbers repeats all its unconfirmed messages below them, because it cannot tell which the recipient has.
- Under the old formats, a fork shows only when two messages have one number. Otherwise it has the same envelopes as a clock that was set back.

## Cost

One conversation on SQLite in memory, with the scripted network, an optimized debug build and a busy machine; one run each.

| Per message | 500 messages | 8,000 messages |
| --- | --- | --- |
| Enqueue | 0.32 ms | 0.38 ms |
| Seal and save | 2.1 ms | 2.3 ms |
| Confirm | 0.09 ms | 0.09 ms |
| Receive a backlog in random order | 3.1 ms | 23.8 ms |

The last row does not measure streams. A profile of it is dominated by SHA-256 and copies, apparently the scripted relays' scan of all their fragments
per acknowledgement. No function of streams is among the 14 hottest.

## Earlier scripts

Of 23 reproduction scripts about restores, confirmations and the outbox, three no longer hold. One is about a lost phone without a code, and is listed in `identity.md`.
The other two restore a sender and expect it to send without a check of its contacts. Both hold with one `contact list` after the restore, the second also with a `receive` before each reply.

| Script | Replacement in `conversation_logs.rs` |
| --- | --- |
| `known/restored-sender-ignores-missing-report` | `a_restored_sender_repeats_the_gap_below_a_message_that_it_has_forgotten`, `a_reply_confirms_a_backup_whose_successors_are_lost` |
| `client/restored-sender-gets-no-confirmation` | `a_restored_sender_is_confirmed_by_itself_however_many_messages_it_has_forgotten` |

`known/deferred-holders-let-message-expire` never brings the sender back. `the_messages_that_an_interrupted_catch_up_left_to_expire_arrive_when_their_sender_returns` does.
A variant of that script on real processes, which is not kept, interrupted five catch-ups, and kept a sixth recipient offline. In one run 15 of 24 messages expired, and all
arrived once after three rounds of `receive` on both sides.
