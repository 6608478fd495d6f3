# The client's store

## Problem

A seized phone must reveal no names or metadata, deletion must erase, `receive --follow` and `send` run as two
processes, and the load generator needs 10,000 clients in one process.

## Options

Only the chosen one was built. The others were rejected on the grounds given.

| Option | Result |
| --- | --- |
| SQLCipher | Hides row counts too, but needs OpenSSL, so a fresh machine needs more than a C compiler |
| One encrypted file, rewritten by each commit | Hides everything, but a backlog of 10,000 messages takes quadratic time |
| SQLite with a write-ahead log | Deleted rows stay in the log until a checkpoint, which a second process can block |
| SQLite with a rollback journal, `secure_delete` and encrypted rows (chosen) | A test finds none of a deleted 17 kB record's ciphertext in the files. Row counts and padded sizes are visible |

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
