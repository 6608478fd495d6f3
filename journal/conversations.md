# Sequence numbers, confirmations and moves

## Problem

The history said `saved` whether or not the recipient had a message, and a message could expire without either end
being told. Order and mailbox moves were decided by `sent_at`, so a clock that was a year ahead made a contact ignore
every later move. A stolen mailbox secret could move a contact again after its owner had moved it.

The options below were compared by analysis and counterexample. Only the chosen ones were built.

## Where the header goes

| Option | Result |
| --- | --- |
| Reduce the body from 1,067 to 1,024 bytes | Messages of 1,025 to 1,067 bytes cost a second token, and 64 KiB cost 64 instead of 62 |
| A smaller body only while a move is being announced | Two seals of one message could have equal part counts and different cuts, and their parts would combine to a garbled text |
| The padding (chosen) | The field for a previous sender is empty except during a move, which leaves 96 bytes beside a full body |

The fixed part has 36 bytes, exactly the length of the advertised key, and displaces that key in the one case without space:
a body over 1,031 bytes during a move. Zero padding decodes as "no header", so version 1 envelopes open unchanged.

The first version gave `MessagePart` a decoder that accepted a missing last byte. The fuzzer's check for canonical encodings
failed after 61 cases. The tolerance now lives only in the plaintext decoder.

## What an acknowledgement names

| Option | Result |
| --- | --- |
| The highest sequence number and a bitmap | A sender that is restored from a backup reuses number 5, and the acknowledgement of the old 5 confirms the new one |
| The same, with a random stream id | A store that is copied back does not know it, and keeps its id |
| A list of id prefixes | Exact, but one reply to 500 messages confirms at most about 140 |
| Ranges, with the id of the last message | Written first, and wrong: a failed message keeps its id, so after a rollback it can get the same number behind other predecessors |
| Ranges, with the XOR of all ids (chosen) | 17 bytes per range. The sender stores a running XOR, so a check reads two records |

Numbers and acknowledgements are kept per contact *and local mailbox*. Per contact alone, a reply from a pseudonym would
acknowledge messages that were sent to the main mailbox. For the same reason a message whose id another mailbox has already delivered
is acknowledged like a new one, and a confirmation comes only from a mailbox in which the user accepted the contact.

## When a gap is a loss

Concurrent sends overtake each other, and an earlier message may still be in its sender's outbox. Reporting each gap at once
would raise false alarms and waste tokens on repeats. Waiting for the retention to end would tell the user a week late. So the header says up to
which number everything is saved, and a gap becomes a loss after a complete poll that started later than that.

An automatic repeat stops at a key change. Otherwise whoever takes over a contact could request the unconfirmed messages.

A recipient that is rolled back can miss a message that it has confirmed. Keeping the seed until the retention ends would let the sender
repeat it, and was rejected. The sender cannot tell a rollback from a seized phone whose owner deleted the conversation, so deletion would protect
nothing for a week. The user would also get that message a second time.

## An exhausted voucher

Leaving the message pending would send it by itself after `voucher add`. But version 1 exits with 1 there, and a script that
then sends the text again would deliver it twice. The message is kept as `failed`, and `resend` sends it.

## Moves

Version 1 let the mailbox that a contact had left authorize further moves, so that a second move did not depend on the
first notice. That is exactly what a thief needs. Now each move is authorized by the mailbox before it, and a notice that arrives early
waits for its predecessor. The price is that two moves break if the first notice expires unread.

A move counter cannot tell a stale notice from a thief's: a thief that moves first with a high counter would make the
owner's move look stale, and no conflict would be shown. The counter only orders a return to a former mailbox.

A conflict does not stop sending. If it did, the holder of any old secret could interrupt the conversation at will.

## What confirmations show to an operator

The first version sent an overdue confirmation at the start of the next poll. A relay that stores both correspondents would then
see the put and the poll at the same instant every time. It now follows the poll after a new random delay.

`linkability --skip-controls` and `shared-guard --seed-count 6` ran at commit 56dc256 for the populations `polling` and `following`, without
and with `--confirm`. `linkability` had no violation either way. The figures are right guesses in percent, and no difference exceeds the margin.

| Guess | Without | With | Chance | Margin |
| --- | --- | --- | --- | --- |
| An address and its recipient, polling | 10.4 | 11.7 | 9.9 | 3.5 |
| An address and its recipient, pushed | 6.9 | 7.3 | 6.8 | 2.1 |
| An address and its sender, polling | 10.3 | 9.6 | 10.0 | 5.3 |
| A shared receive guard pairs two clients, polling | 32 | 34 | 14 | 21 |
| A shared receive guard pairs two clients, pushed | 86 | 89 | 14 | 17 |
