# Backlogs in short polls

## Problem

Routine polls of 10 s at 4 Mbit/s and 150 ms fetched a file of 10 MiB with 1.7 times the bytes of one long poll. The aim was under 1.5.

## Method

Real processes in a development build, 24 relays, a TUN link with a queue of 64 kB, and a load average of about 100. The mailbox has the file and 20 texts. The
client suspends after each poll, and polls again after 1 s, until the relays are empty. A temporary log printed each holder's ranges, the assemblies and the
acknowledgements every 2 s. One long poll downloads 24.6 to 24.9 MB and uploads 15.2 to 15.6 MB in 63 s, at the start and in the two rows where it was repeated.

| Build | Downloaded, MB | Uploaded, MB |
| --- | --- | --- |
| 789cc867 | 41.8 | 21.7 |
| One acknowledgement record per envelope | 44.1 | 20.5 |
| Also no acknowledgement waits over 1 s for the limit of 480 in flight | 40.1 | 20.3 |
| Also a budget of pages per relay (`experiments/page-budget-per-relay.patch`, not adopted) | 47.7 | 21.1 |
| In its place one window of ranges that shrinks before the deadline, and no fallback for an envelope whose pages are on their way | 40.7, 31.9 | 19.1, 18.0 |
| Also acknowledgements at once on a slow link, the listing after the stored ones, no restart for an erased envelope, and stored manifests | 32.9, 31.7, 32.3 | 18.2, 18.6, 19.2 |
| Also shared boundaries | 30.2, 30.2, 30.7 | 18.8, 18.1, 19.0 |

The last row is 1.22 times the download and 1.2 times the upload. The parts of the two rows before it were not measured apart.

## What the traces showed

**The wrong guess was the cursor,** as the tester had read it in 0.4.0. Parts of files are now erased at once, so the relays themselves keep the progress.

1. A poll ended with 1,000 to 1,400 envelopes opened and not erased, because the link's window admitted about 4 s of pages, and the acknowledgements waited behind them.
2. The next listing raced their tombstones. An envelope that a holder had proved or served, and then erased, looked like a lie, so that holder listed everything again in the
   full form. The others ran ahead of it, and the next poll began with more half-erased envelopes.
3. In a poll's last seconds every envelope in transit was past half of its time, which also restarted the holders.
4. A holder with a few leftovers estimated another density, got wider ranges, and fell up to 800 envelopes behind.

The budget per relay made the holders diverge: a faster one got a larger budget, and one that was waiting for the others in a range opened new ranges. One window for all keeps
them in the same ranges.

## Cost

The window starts at 10 ranges and needs about three round trips to reach 64. The session's slow start takes longer, but `backlog.toml` was not timed with it. A poll that
follows an interrupted backlog lists nothing until up to half of its time has passed. A relay can invent 64 proofs before it falls back to the full form.

## Open

While a deferral withholds an address's acknowledgements, for up to 10 minutes, each poll downloads its opened envelopes again, and their records take 1.4 kB of disk and
0.6 kB of memory each. A cursor per range would avoid the downloads.
