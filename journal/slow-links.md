# Long sends and backlogs on slow links

## Problem

The figures for slow links counted one direction, and had no repeatable method. `tools/slow-links/run` counts IP bytes both ways through the
shipped binary. At 22bcc0f it found that:

- a default `send` of 60 kB at 64 kbit/s ended as pending in all six runs, at its fixed timeout of 30 s, after 277 to 331 kB;
- 60 waiting messages at 32 kbit/s and 800 ms took 409 and 432 kB over UDP, and 375 and 380 kB over SOCKS5. The target is 350 kB.

The causes were traced with production relays on simulated time, in `bandwidth/slow_link_tests.rs`.

## What came down during a send

The gains are for the 57 envelopes of 60 kB. They are calculated from packet traces, except where marked.

| Cause | Change | Gain |
| --- | --- | --- |
| An envelope's three cells reach the middle 150 ms apart, so each got its own response cell | The leader is sent last. The middle already withholds followers until it arrives | 28 kB |
| Each segment got an acknowledgement | On a saturated slow link every fourth requests one | 7 kB |
| The last segment of each flight still did, the guard followed each response with a probe, and the client acknowledged both in packets of their own | None of these happens on such a link | 7 to 13 kB, simulated |
| Short responses and tokens were padded | Further layer lengths | 10 kB |

The timeout of a send now restarts with each saved envelope. Of the remaining 302 to 311 kB, 218 are puts and about 40 are tokens.

**Open.** The middle holds replies for only 25 ms. With up to 100 ms between its storage relays' round trips, a simulated send took 322 to 363 kB.

## Backlogs

Five acknowledgements now share one request and one response. Cover has no such form, so only a listing of more than one page uses it. Omitting
repeated channel ids within a cell was rejected by calculation: it would save 10 kB of the 40 that batches save.

The first runs with batches were worse: one of four ended incomplete, and one took 127 s. Simulated polls with unequal delays between relays then showed three faults.

| Step | Incomplete polls of 12, with 60 messages | Of 5, with 200 messages |
| --- | --- | --- |
| Batches. The window sent requests in order of submission, so two holders' pages and all acknowledgements waited for 25 s of other pages | 4 | 5 |
| Pages leave in token order, after the acknowledgements | 2, and five others took over 100 s | 4 |
| A circuit keeps its middle. One that had been passed over became eligible after 30 s, and the new channels had no authorization | 0, but four took over 100 s | 5 |
| Responses of any k relays count as progress. Two holders' pages can take 13 s without opening an envelope, which had caused a fallback to the full form | 0, in 75 to 94 s | 0 |

Fewer than k relays cannot prolong a visit in that way. Ranges of 12 envelopes instead of 8 then lowered the median from 354 to 345 kB with unequal delays.

**A wrong guess.** The retries after 30 s looked like timeouts of requests that were still in the uplink's queue. Restarting an attempt's timer at its
first confirmation changed almost nothing. A trace of the refusals showed the change of middle.

**Sending acknowledgements after all pages** took 78 to 100 s instead of 72 to 94 s, and no fewer bytes.

**Overtaken receipts.** An envelope's five acknowledgements take over a second to leave. If anti-entropy brings its tombstone to a holder first, that relay
needs the receipt again with its manifest, which is 1.2 kB. That explained each simulated outlier that was traced. The outliers of the real runs
also have their excess mostly on the uplink, but were not traced. A relay now keeps the last 256 such manifests in memory, which removed the outliers.
Five runs of 60 messages then took 74 to 86 s and 347, 347, 348, 350 and 366 kB over UDP, and 81 to 90 s and 352 to 354 kB over SOCKS5. The first
message was printed after 8.2 to 8.4 s. The results below precede that change.

## Results

The shipped binary at 9163b7d, without link-time optimization, on a busy machine.

| Case | Transport | Duration, s | kB both ways |
| --- | --- | --- | --- |
| A 60 kB send at 64 kbit/s and 300 ms | UDP | 34.7, 35.1, 34.8 | 306, 311, 307 |
| | SOCKS5 | 35.9, 35.3, 35.0 | 302, 302, 302 |
| 60 messages at 32 kbit/s and 800 ms, the first printed after 8.4 to 8.7 s | UDP | 79, 90, 104 | 350, 409, 481 |
| | SOCKS5 | 83, 79, 114 | 376, 349, 471 |

A slightly earlier build took 76 to 90 s and 347 to 407 kB for six such backlogs. Its 18 sends, with round trips of 50 to 700 ms, took 33 to 39 s and 301 to 321 kB.

That build also ran 32 cases to which nothing was tuned, once each: over both transports, with a queue of 12 kB, and with no loss or 2%. All were delivered by one command.

| Case | Duration, s | kB both ways |
| --- | --- | --- |
| An 8 kB send with a round trip of 1 s, at 32 and at 256 kbit/s | 12 to 15; 5 to 6 | 40 to 53 |
| A 25 kB send on the same links | 32 to 36; 12 to 16 | 127 to 148 |
| 15 messages with a round trip of 400 ms, at 48 and at 200 kbit/s | 17 to 28; 7 to 8 | 91 to 107, and 197 once over SOCKS5 with loss, which was not traced |
| 120 messages on the same links | 100 to 128; 25 to 31 | 691 to 839 |
