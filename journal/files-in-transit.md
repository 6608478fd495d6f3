# Files in transit

A recipient could erase acknowledged chunks, a saved file could expire early, and a backlog took ten times its length on disk.
`bugs/` has each find.

## What confirms a file

Acknowledging chunks only with their file would repeat all of them for one lost chunk. Withdrawing an acknowledgement would
repair an erasure by itself, but needs a stream to forget a number. Neither was built. Chunks keep their acknowledgements, only
the descriptor confirms the file, and `resend` sends everything. Later the descriptor of an incomplete file became `missing` for its sender, who
[repeats the chunks](bugs/erased-chunks-are-not-repeated.md) if all are confirmed. That needs no stream to forget a number.

## When a resumed file is saved

`saved` promises the whole retention, so chunks of an earlier day are saved again first. Counting only real renewals towards the limit of three days would have left a file
with an exhausted voucher pending, and undelivered, for good. Reporting it as saved would have broken the promise. So the descriptor is put before the renewal, which is the
state of a crash before its record and needs no new one, and the file stays `pending` while it can already arrive.

For a link that never carries the file within a day, no design keeps the promise at a bounded cost: staying `pending` would pay again each day unless the recipient confirms,
which a tip line does not. That file was saved on the fourth day, which [could lose it](bugs/file-saved-before-last-renewal.md). It now stays `pending`, and its renewals stop.

The seeded test found, at seed 132 of 200, that completing a chunk at one identity erased its parts at another.

## Disk

One file of 10 MiB, on loopback, in a development build on a machine with a load average of 60 to 120, one run each. The peak is
that of the database and its log, sampled every 0.2 s.

| Design | Peak |
| --- | --- |
| Release 0.4.0, as its tester measured it | About 100 MB |
| No part of a chunk waits for its acknowledgement | 84 MiB |
| Also 5,000 unsent acknowledgements in place of 25,000, and the first 256 parts wait | 50 MiB |
| The same at 789cc867, sampled every 10 ms from here on | 56.4 MiB |
| Also one record for an envelope's acknowledgements, and a checkpoint after 4 MB of log in place of 16 | 27.8, 28.0 MiB |
| The same with ten files | 192.7 MiB |

I had expected the first change to suffice. But acknowledgements are sent more slowly than pages arrive, and their queue took
40 MiB. Of the remaining peak, 20 MiB are the log and about 14 MiB acknowledgements, whatever the backlog. The file ends at 18 MiB.
The effect of the shorter queue on a fast link's time was not measured.

The single record took the database's peak from 34.0 to 19.8 MiB, and the checkpoints the log's from 22.4 to 8.0 MiB. Their cost to a busy sender was not measured. Signatures
are no longer stored, so a later poll signs a failed acknowledgement again.

The resident memory of `receive` after its key derivation peaked at 131 MiB before, at 82 and 102 MiB afterwards, and at 101 MiB for ten files. The end of each poll had
decrypted all partial messages at once, and now reads one at a time. Ten files took 136 s of CPU time, against 11 s for one.

Letting no part wait lost a file to a recovery in two more seeds of the model-based test, so a photo's parts still do.
Routine polls of 10 s at 4 Mbit/s then fetched a file of 10 MiB in 11 polls and 45 MB, [and now in 30 MB](interrupted-backlogs.md). They had not finished after 112 MB, and an
uninterrupted download took 27 MB in 0.4.0.

## A stranger's share

Only a chunk's first part names its file. Reserving a file's claimed length would let 25 tokens block a tip line. Keeping the
lowest sequence numbers fails for files that are sent concurrently. So a chunk counts from its first part, and an overflow
refuses the stranger's longest incomplete file. The other parts are at most a quarter of a backlog, so their own share suffices for
200 MiB from one stranger. Beyond that, any of its files can be refused.

Six files of 10 MiB from a stranger gave five files and one notice in three of three runs, and a store of 97 MiB. The share counts the files' bytes, and each envelope
adds its record until it expires.

## Concurrent sends

The script with 3,200 concurrent sends to one daemon held in five of six runs of a development build with the shorter log, in 12 to 20 s. In the sixth, beside a build and
eight other jobs on a machine with a load average near 100, 1,578 were `pending` after 35 s, and all were saved after 52 s. The daemon used 28 s of CPU time, as in the others,
so it lacked the CPU or the disk and repeated no work. The build of 789cc867 took 14 to 17 s in three alternated runs.
