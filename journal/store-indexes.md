# Indexes, order and migration of the client's store

## Problem

The store had point lookups and whole-table listings, and nothing between. A page of 20 messages decrypted and sorted the whole history: 3.5 ms at 1,000 messages, and 416 ms
at 100,000. Removing a contact took 811 ms there. A table entered backups through one of ten lists, and nothing detected an omission. Deleted messages kept their pages.

## Indexes

Only the last was built. The others were rejected on the grounds given.

| Option | Result |
| --- | --- |
| A keyed hash of the partition in an SQLite column, with insertion order | Shows the number of conversations, their sizes and how they interleave. Orders nothing by key, and the history is not in insertion order |
| The same with a sort key in the clear | Also shows timestamps, epochs and sequence numbers |
| A B+ tree of 32 keys per node, whose nodes are encrypted records (chosen) | Needs no change to the schema, the memory store or backups, and shows only more rows. About 230 lines |

No B-tree crate that we know of runs on a caller's transactional key-value interface. Nodes are split and deleted, but never merged: a row has only the size of its keys.
An inner node has exactly the lowest key of each child, because a stale separator would keep a deleted message's id. A seeded test compares the tree with a `BTreeMap` in both stores.

A table declares `backed_up` or `local`, and its first write enters it in a stored catalog. A registry at link time would need a macro, and a linker that drops an object
file of a static library would omit its tables silently.

## Order

An indexed history needs a position that is assigned once. The old order was computed from all messages, and could change when a later one revealed a fork.

- Blocks of streams would be simple, but a second stream that keeps writing would be inserted into the past.
- Fractional keys allow any insertion, but a sender can make them grow by one element per message.
- Chosen: a message's time is clamped between those of its neighbours in its stream, and it takes the commit number of the first message with a later time.

Within one stream that gives the old order. It costs four index entries per received message. Messages of a copied data directory are ordered by time, and follow the message that they name only if that arrived first.

## Space

The store uses incremental vacuum, after the checkpoint that zeroes the free pages: with `auto_vacuum = FULL` a page at the end of the file would be truncated without being overwritten.
An older file is rebuilt once, in memory, when it first has free pages. Clearing 100,000 messages that were sent minutes earlier took the file from 373 to 257 MB. The rest is the event log,
the records of unexpired envelopes, and the ids and numbers that prevent a second delivery.

## Timing

`experiments/store-scale/measure`, which [a later tool](command-times.md) has replaced, wrote both stores with the released program, a67b550. Release builds ran alternately three times, at a load average of 30 to 85 on 32 cores. Each cell is CPU time in ms, and each
daemon figure the median of five calls. Small is 1,000 messages and 20 contacts; large is 100,000 and 2,000.

| Call | Before, small | Before, large | After, small | After, large |
| --- | --- | --- | --- | --- |
| Page of 20 | 3.1, 3.5, 3.5 | 418, 416, 375 | 0.9, 1.0, 1.0 | 0.9, 1.0, 1.3 |
| Earlier page of one contact | 3.6, 3.3, 2.9 | 370, 373, 372 | 0.7, 0.8, 0.8 | 1.1, 1.4, 1.3 |
| `send` | 9.3, 8.4, 7.8 | 10.8, 6.9, 10.0 | 9.2, 7.3, 5.4 | 6.9, 6.6, 7.1 |
| `contact.remove` | 10, 11, 9 | 871, 768, 811 | 5.9, 2.0, 1.5 | 3.1, 2.2, 2.7 |
| `history.clear` of 40 messages | 9, 10, 8 | 446, 316, 241 | 6, 10, 6 | 9, 23, 9 |
| `contact.list` | 0.6, 1.1, 0.4 | 27, 32, 23 | 1.1, 0.6, 0.8 | 55, 52, 51 |
| `backup` | 432, 397, 344 | 2,771, 2,108, 2,412 | 432, 424, 338 | 1,700, 1,676, 1,898 |
| `restore` | 483, 501, 392 | 7,392, 5,830, 6,318 | 498, 475, 433 | 4,477, 4,803, 4,933 |
| The whole history | 271, 241, 192 | 2,060, 1,970, 1,954 | 207, 234, 227 | 2,230, 2,186, 2,147 |
| `history clear` of all | 290, 316, 268 | 11,143, 9,437, 10,400 | 327, 328, 264 | 9,890, 9,258, 11,370 |
| First open | 244, 226, 166 | 270, 235, 197 | 451, 513, 341 | 28,240, 24,559, 26,364 |

The worst gaps of the first version were the migration, at 35.3 s, and the whole history, at 3.8 s. Each fix was measured alone, in one run:

- A cache of the records that one transaction has read took the migration to 25.2 s. The guess that it would also fix the whole history was wrong: that stayed at 3.8 s.
- A profile showed a quarter of that time in point decompression, for decoding the contact of every message. Decoding each contact once gave 2.2 s.

The profiles of the migration and of `history clear` are flat, and are mostly SQLite's random accesses to the index of keyed hashes. The migration's peak memory was 643 MB for a store of 536 MB.
`contact.list` is twice as slow as before, and was not profiled. Exchanging 4,000 messages cost all processes of a local network 58, 56 and 53 s of CPU before, and 57, 68 and 52 s after.

## Migration

Chaining the conversions 1 to 2 to 3 to 4 would have kept the live code of version 3, which its conversion called. Instead each format is read into one model in memory, and written once.

The fixtures were written by the three released programs, with a proxy that cuts the connection within a long message. They first passed against the code of version 3, as a control.
They then found a fault that no library test had: for up to a minute after an upgrade the validators have certified no upgrade epoch, so a waiting move was ignored for good.

The store of an earlier release does not say which of your mailboxes a contact knows. The migration takes the last one whose first notice has left the outbox, or from which a message was saved. That is wrong if a saved
notice expires unread, or a pending one arrives all the same, and the contact then sees a stranger. A second identity in each envelope would repair that, but it would keep moves between identities alive for good.
