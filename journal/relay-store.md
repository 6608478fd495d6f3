# The relay's store

## Problem

A relay must acknowledge only durable fragments, erase deleted ones from its files, and hold 3 million fragments, as
many tombstones and 7.6 million receipts in 256 MB of memory. An earlier scan of library stores had found deleted
values in the files of fjall, redb and SQLite's write-ahead log. Only SQLite could be made to erase both keys and values.

## A library against a slot file

Both were built behind `Store`; the SQLite side is `crates/gullwing-bench/src/store/sqlite.rs`. It has only the message
path and a 128 MiB cache, which favours it. The traffic has Zipf mailboxes and 100,000 stored fragments, and a fifth of
the deletions concern an old fragment. Three alternating runs, at a load average of 70 on 32 cores:

| Store | CPU µs per cycle, 1 per commit | 16 | 256 | Commit p50 at 16, ms | Deleted fragments found in the files |
| --- | --- | --- | --- | --- | --- |
| Slot file | 518–632 | 98–134 | 72–79 | 0.6–2.1 | none |
| SQLite, WAL, `secure_delete` | 840–895 | 326–367 | 181–195 | 3.2–3.4 | 98 to 9,289 |
| The same, truncating the log after deletions | 1,672–2,387 | 472–499 | 204–213 | 6.9–8.1 | none |

At equal erasure the slot file takes about a third of the CPU. It costs our own recovery code, which a test checks with
600 simulated power losses.

## One fsync per commit

A deletion changes three things: the slot, the tombstone log and the receipt log. Appending to the logs directly takes
three fsyncs, two of them with a length change, and fails on a full disk. The tombstone and the receipt fit in the slot
that the deletion must overwrite anyway, so that slot became the journal. A separate write-ahead log was rejected,
because it would hold a second copy of each fragment to erase.

## Memory

Ordered maps with full keys would need over 100 bytes per fragment. The index instead has a 16-byte entry per slot, and
three structures of 4-byte slot numbers: a hash table by token and two sorted vectors per group. Keys are truncated, and
the slot decides a match. Receipts have no index, only a flag in the tombstone record. The whole process takes 197 MB.

## Misses and wrong guesses

- **CPU.** The goal was 10 µs per batched cycle, from a bare slot file's 6.6 to 18 µs. The result is 36 to 45 µs beside
  4,096 fragments and 72 to 79 µs beside 100,000, on the overloaded machine; it was not measured on an idle one. The
  kernel takes 40 to 55%. The rest is flat, led by binary searches through the slot numbers (13 to 16%).
- The profile showed 17% in ext4 walking the blocks of large folios. Preallocating in 32 KiB writes, and not zeroing a
  checkpointed slot that is about to be reused, were applied together. They gained nothing beside 4,096 fragments (36–41
  against 36–40 µs), and no more than the noise beside 100,000 (69–89 against 65–79 µs).
- **Restart.** The goal was 10 s. It takes 10 to 14 s under that load, with 2.1 s of waiting for silent peers, and longer
  from a cold disk, because every slot is read. An index snapshot would avoid that, but is one more file to erase from.
- "Synchronize again after a failed fsync" is wrong on Linux, and that was handled from the start within one process. A
  test showed the same fault across a restart: the new process found the journal record in the page cache and
  acknowledged the retry. Recovery now rewrites journal slots.
- A single "closed up to epoch e" marker would let one boot with a clock a year ahead refuse puts for a year. The marker
  is a list of ranges.

## Restart time

Three alternated runs on one core, with 3 million fragments, tombstones and receipts. Each time includes the 2.1 s wait.

| Version | User CPU | Cached | Uncached | Uncached, four cores |
| --- | --- | --- | --- | --- |
| Before | 6.2–8.1 s | 8.6–10.1 s | 12.2–21.5 s | 14.2–17.3 s |
| Only a fragment's keys are decoded, and lookups are batched (one run) | 6.5–6.8 s | 9.7 s | 13.5 s | |
| Also four readers, and a prefetch loop for the hash tables (together) | 4.6–6.0 s | 7.8–8.9 s | 10.9–11.9 s | 6.9–7.4 s |

Decoding looked like 30% of the profile, and removing it gained a tenth. Batching alone did not overlap the cache misses,
which were then a third of the time: the hashes have to be computed first, in a loop of their own.

One core with a cold cache still misses 10 s, of which 4.5 s are in the kernel. Only an index file avoids reading every
slot. It was not built: it would need a second write for each deletion, and its mailbox tags would have to be erased too.

## An index file after a shutdown

The target became 5 s, of which 2.1 s are the wait for silent peers. Reading 4 GB takes longer than the rest by itself, and the scan's
profile was flat. So a relay now saves its fragment index, 51 MB, when it stops.

| One core, empty page cache, load average 50 to 120 | Seconds |
| --- | --- |
| 989ba4b | 9.1, 10.2, 9.2 |
| With the index file | 4.0, 4.6, 4.9 |
| Without it, as after a crash | 9.2 |

One more start took 6.1 s, with four times the usual kernel time, at a load average of 110. It was not traced.

The file exists only while the relay is stopped, so deletions need no second write. A marker in the slot file ties it to that exact state.
An index that survives crashes was designed but not built: it would be updated at checkpoints, and so keep a hash of a deleted fragment's
address on the disk for up to 30 s.
