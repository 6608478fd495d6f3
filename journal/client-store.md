# The client's store

## Problem

A seized phone must reveal no names or metadata, deletion must erase, `receive --follow` and `send` run as two
processes, and the load generator needs 10,000 clients in one process.

## Options

The last two were built, both with `secure_delete` and encrypted rows. The others were rejected on the grounds given.

| Option | Result |
| --- | --- |
| SQLCipher | Hides row counts too, but needs OpenSSL, so a fresh machine needs more than a C compiler |
| One encrypted file, rewritten by each commit | Hides everything, but a backlog of 10,000 messages takes quadratic time |
| SQLite with a rollback journal | Each commit erases by itself, but 2,000 sends took 72 s and 9.2 s of CPU |
| SQLite with a write-ahead log, truncated after each deletion and poll (chosen) | 2,000 sends took 23 s and 4.6 s of CPU |

The first version used the rollback journal, on the guess that a phone commits too rarely for its cost to matter. That was
wrong: a send has three commits, two of them before its first cell leaves. The 10,000-message test showed it, at 230 s.
A bare commit took 12.5 to 13.7 ms with the journal and 0.8 to 2.6 ms with the log. The send figures are single runs of a
debug build, 16 sends at a time, at a load average of 85 to 115 on 32 cores, so most of their wall time is waiting for a core.

With either, a test finds none of a deleted 17 kB record's ciphertext in the files. Row counts and padded sizes are visible.

Keys are stored as HMAC tags, so the store cannot scan in key order. It offers insertion order instead, which is what
the tokens, the outbox and the receipt queue need. The trait is synchronous, so no transaction spans an await, and the
simulator runs it without threads.

With the in-memory store, resident memory grew by 3.6 kB per new client, and by 5.8 kB after one poll and a suspension
(5,000 clients, one shared directory).

## Backups omit tokens

The obvious design restores the tokens and discards each one that relays refuse as reused. But a relay that holds both
envelopes then learns that they have one sender, and at other relays a reused token is accepted and voids the first
envelope's credit. Omitting them loses at most one batch of 32 per restore.

## Delivered ids are not keyed by sender

A pending message can be sealed again after its sender has moved to a new mailbox, and after the recipient has removed
the contact. Keyed by sender, it would be delivered twice, and the key would outlive the erased contact. An id has 128
random bits and only the two parties know it, so a third cannot use it first.

## Sends through the daemon

The target was 1,000 sends a second with a p99 of 100 ms, 32 at once. A send has three durable transactions, each with its own
fsync, on the one thread that also ran the links. Tokens came 32 at a time, blinded serially at half a millisecond each.

`gullwing-bench daemon` ran three times per row, alternately, on an idle machine with 32 cores. The last row had 6,000
messages and the others 1,500. Every message arrived once.

| Version | Sends a second | p99, ms |
| --- | --- | --- |
| 989ba4b | 297 to 302 | 228 to 253 |
| All changes except shared commits | 370 to 405 | 128 to 140 |
| All changes except growing refills | 456 to 490 | 89 to 98 |
| All changes | 653 to 709 | 82 to 92 |

- **Shared commits.** Concurrent transactions are savepoints of one SQLite transaction, and each returns after its commit.
- **Growing refills.** Refills that follow within a second double, up to 512 tokens, and four tasks blind them. A store that is
  rolled back during such a burst holds more spent tokens than the 32 that one send skips, so a few messages can then reuse one.
- **Threads.** A transaction hands its worker's other tasks to another thread. Alone, at a load average of about 40, that gave 207
  sends a second against 163, in single runs. Stopping the runtime while a task was inside a transaction then made that task panic,
  so the command line now waits for its tasks.
- **Sealing outside the lock** reduced the time for which a send holds it from 1.3 to between 0.9 and 1.1 ms, at a load average of about 80.

Per send, the writer then spent 0.5 ms in transactions, 0.4 ms in commits and 0.2 ms handing the lock between threads.

### One thread for contended transactions

A transaction that finds the writer busy now runs on one thread, while its caller waits. The interface stays synchronous, and a phone that never has two
transactions at once starts no thread. SQLite's cache and the interval between checkpoints grew to 16 MB, and blinding tokens no longer holds a worker's other tasks.
These were measured only together, in alternated runs of 5,000 messages without LTO, at a load average of about 140:

| Version | Sends a second | p99, ms |
| --- | --- | --- |
| Before, which gave 653 to 709 on an idle machine | 427, 470, 306 | 118, 137, 371 |
| After | 611, 608, 522 | 89, 87, 106 |

The second row also has the relays' changes of the same period. A send still writes 18 pages, because each of its new rows changes a random page of
the index, and takes 0.37 syncs. Three ideas were not adopted:

- Syncing outside the writer's lock would let a reader act on data that a power failure can still take, for example by sending its tombstone.
- Committing a new message together with its seal would move the sealing into the lock, since the seal needs the sequence number.
- `fdatasync` in place of `fsync` could not be told from the noise of a shared disk.
