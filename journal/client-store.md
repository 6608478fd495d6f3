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
