# Files in transit

A recipient could erase acknowledged chunks, a saved file could expire early, and a backlog took ten times its length on disk.
`bugs/` has each find.

## What confirms a file

Acknowledging chunks only with their file would repeat all of them for one lost chunk. Withdrawing an acknowledgement would
repair an erasure by itself, but needs a stream to forget a number. Neither was built. Chunks keep their acknowledgements, only
the descriptor confirms the file, and `resend` sends everything.

The seeded test found, at seed 132 of 200, that completing a chunk at one identity erased its parts at another.

## Disk

One file of 10 MiB, on loopback, in a development build on a machine with a load average of 60 to 120, one run each. The peak is
that of the database and its log, sampled every 0.2 s.

| Design | Peak |
| --- | --- |
| Release 0.4.0, as its tester measured it | About 100 MB |
| No part of a chunk waits for its acknowledgement | 84 MiB |
| Also 5,000 unsent acknowledgements in place of 25,000, and the first 256 parts wait | 50 MiB |

I had expected the first change to suffice. But acknowledgements are sent more slowly than pages arrive, and their queue took
40 MiB. Of the remaining peak, 20 MiB are the log and about 14 MiB acknowledgements, whatever the backlog. The file ends at 18 MiB.
The aim of three times its length is therefore missed for one file. Storing each manifest once, and not in five
acknowledgements, is the next step. The effect of the shorter queue on a fast link's time was not measured.

Letting no part wait lost a file to a recovery in two more seeds of the model-based test, so a photo's parts still do.
Routine polls of 10 s at 4 Mbit/s now fetch a file of 10 MiB in 11 polls and 45 MB. They had not finished after 112 MB, and an
uninterrupted download took 27 MB in 0.4.0.

## A stranger's share

Only a chunk's first part names its file. Reserving a file's claimed length would let 25 tokens block a tip line. Keeping the
lowest sequence numbers fails for files that are sent concurrently. So a chunk counts from its first part, and an overflow
refuses the stranger's longest incomplete file. The other parts are at most a quarter of a backlog, so their own share suffices for
200 MiB from one stranger. Beyond that, any of its files can be refused.
