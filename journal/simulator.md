# The deterministic simulator

## Problem

Process tests reach few combinations of faults, and cannot replay a failure. The roles take their clock, randomness,
network and disk as inputs, so they can run in one thread on tokio's paused time with a seeded scheduler.

## Choices

- **Frames, not sockets.** Simulating below TLS would add a handshake per link, and AWS-LC's randomness cannot be seeded.
- **One sequencer, not consensus.** The consensus engine brings its own runtime and sockets.
- **One embedded RSA key for all epochs.** Key generation cannot be seeded, and key ids decide the order of token ids.
- **A few fault kinds per seed, each used many times,** with half of the faults starting within 2 s of an operation.
- **The trace hash** covers the time, ends and bytes of every packet. It was equal across processes at the first attempt.

## Cost of a seed

| Version | Core-seconds |
| --- | --- |
| First version: about 70% was relays verifying the same BLS certificates | 4.4 |
| A cache of the last 16 verified certificates per thread | 1.6 |
| Workspace crates at opt-level 3, with the later scenario and code | 1.3 |

The goal was 1.0. The guess that RSA would dominate was wrong: after the cache it is 5%, and BLS is still 29%.

## What it found

A seed's trace changes with the code, so these numbers replay only on the commits of their time.

| Seed | Finding | Fix |
| --- | --- | --- |
| 289, and 20 more of the first 2,229 | A receipt that was unreadable when the claim was built, and readable at the audit, changed the root. The honest relay earned nothing. | The claim's copy marks its gaps. |
| 408 | One damaged byte in the cached directory's version field stopped the relay from ever starting. | The cache has a checksum. |
| 118 | A client whose directory dated from a partition left its outbox for the next poll, although the same poll fetched a good directory. | One retry after a directory update. |

The first was an accident: the harness did not synchronize its damage, so a later power loss undid it. That is now kept as
a model of transient read errors.

## Faults of the harness

- Seed 124: a relay with an empty disk and no free space refuses to start. That is correct, so the harness now restarts it,
  as a service manager would, and likewise after a failed fsync at start. An existing store must still open on a full disk.
- Seeds 118 and 1146: the checker dated a message's second seal from the delivery of its first, and reported a late
  deletion of an envelope that the recipient could not have seen.
- Seed 1998: receipts were listed once, while two of them were under transient damage, so their payment looked invalid.

The last two fixes were confirmed on the failing runs themselves. After all fixes, 10,000 seeds had no violation.

The first version judged only the clients' history, and just 2 of 4,623 messages were undelivered: a missing fsync or
repair would have needed several coinciding faults to show. So the simulator also inspects the disks at each save and
after the faults end, and in half of the seeds one device reads nothing until then. Tests remove the fsync, repair,
deletion, issuance and audit responses in turn, and each trips its check.

## Three failures on later code

**Seed 735, `unrepaired`: fixed.** With 4-of-7 on eight relays, relay 8 lost index 6 with its disk and was the only
candidate. Relay 11 had index 5 and answered again after a partition, but the directory still listed it as inactive. So both
indexes counted as missing, and relay 8 asked for the lower one. Seven seconds later relay 11 counted again, and the grant
for 5 barred relay 8 from 6 for good. The duplicate of index 1 in the report only explains why there was no other candidate.

Candidates now take the indexes that no answering relay has first.
`the_only_candidate_rebuilds_a_lost_index_and_not_that_of_an_inactive_holder` fails without that. A holder that is silent
during the repair and returns later can still use up a candidate, as `docs/replication.md` states.

**Seed 6871, `unrepaired`: fixed.** With 4-of-7 on nine relays, relay 1 lost index 5 to a damaged disk while three holders
were silent. It rebuilt index 2, whose holder later returned without its fragment, still bound to 2. Nobody was left for 5.
The first diagnosis said that a candidate cannot tell a lost index from a silent holder's. The trace showed that the candidate
was the relay that had lost it, ranked between the holders of 4 and 6. See [the choice of index](repair.md#the-choice-of-index).

**Seed 1714, `late_deletion`: fixed.** The coding is 2-of-3, and two messages had the same history.

| Time | Event |
| --- | --- |
| 115 to 123 s | The epoch closes with the message pending. Two relays have fragments of its first seal |
| By 141 s | Repair completes the first seal |
| 138 s and 189 s | The senders save a second seal in a later epoch |
| 181 to 194 s | Two of each second seal's three holders lose their disks, within 13 s and 3 s. One fragment remains |
| 340 s | The recipient delivers the first seal, which is then erased everywhere |

The recipient could not relate the remaining fragment to the delivered message. [Seal tags](seal-tags.md) fixed that.

## Datagrams

Sessions became the default path, first between relays and then to guards, and no seed ran them.

| Option | Verdict |
| --- | --- |
| Model a session as a lossy link | Runs none of the handshakes, windows, resets and fallbacks. |
| Inject a seeded TLS provider with known keys | Makes ciphertext reproducible, but puts a way to replace the cryptography in the shipped library. Not built. |
| Real sessions on in-memory UDP, with unseeded keys | Chosen. Lengths and times do not depend on the keys, so the trace hash takes each datagram's length and cells instead of its bytes. |

Taps need the cells. Between relays, the endpoint passes them to the socket beside the datagram. A client's session is a
byte stream whose cells span datagrams, so the simulator wraps the client's link. The ids of relay sessions order a
`BTreeMap`, so they are now seeded. Two processes gave one trace hash for seeds 0 to 59.

Faults of UDP alone come from their own random stream, so each seed kept its operations and other faults. The checker is not
told about them: TCP works meanwhile, and a permanent fault would have suspended the deletion deadline.

Seeds 0 to 119 took 172 core-seconds against 133 before, side by side in release builds: 1.3 times, including other changes
to the product. Seeds 0 to 599 (a6e6f53), 5,000 to 7,499 (06c5db6) and 7,500 to 8,299 (1f2daac) had no violation.
I had expected some. The checks allow
25 s per operation, so they show that fallback ends, and not that it is quick.

## A week of churn

`docs/simulation.md` has the figures. With 36 relays and 108 groups the run had not finished after 30 minutes, because
placements are recomputed at each directory change, and hundreds of departed relays stay listed. That led to a shortcut for
departed relays in the draw. The scenario now has 30 relays and one group per recipient.

Compression is not neutral. A loss needs three departures within one repair time, so its probability per week grows with
the square of the factor: 144 times at 12. One of four compressed runs lost 100 messages to three departures within 46 s,
which uncompressed would have spanned 9 minutes. Only seed 1 was run uncompressed.

Four more uncompressed seeds were planned and not started: a run takes 20 minutes, and 15 remained. They could not have
confirmed 99.9% either. A run is at most ten independent trials, and 95% confidence needs about 3,000 without a loss.

The claim rests on a calculation from the repair time. The design's model repairs everything once per period T, and loses an
envelope if three of five holders leave in one period. The relays instead repair a time T after each departure, which triples
the loss: 30 λ³T² per unit of time instead of 10 λ³T², at a departure rate λ.

| Repair time T | Loss in 168 h, periodic model | With a fixed delay |
| --- | --- | --- |
| 70 s, the shortest measured | 8.5e-5 | 2.6e-4 |
| 87 s, the longest measured | 1.3e-4 | 4.0e-4 |
| 120 s, the requirement | 2.5e-4 | 7.5e-4 |
| 70 to 87 s at compression 12 | 1.2% to 1.8% | about 4% to 5% |

The compressed runs lost one recipient's messages of 40, or 2.5%, which is consistent with both columns.

## Measuring the survival

A whole network is the wrong unit. A week of 30 relays and 30 groups takes 16 minutes and is a handful of independent
trials, and a larger network pays for idle relays and for the directory. One group with only its replication code took 13 s
a week. Nearly all of that was rounds in which nothing differs, so they are skipped in multiples of the round interval,
which keeps the timers' phases. Unlike compression, that leaves the chance of overlapping departures unchanged.

The runs were stopped by the time available, not by their results: 3,000 weeks on earlier code, and 3,800 on the documented
code, both without a loss. The first set would not have reported a repair that never ended, as a model review found.

An idle relay woke five times a second. Its event loop now ticks every 3 s, and its store maintenance every 4 s. The gain was
not measured by itself.

Seeds 0 to 9,999 ran again at a507e69, after the fix for 735. Only 1714 and 6871 failed.

After the fixes for 1714, 6871 and 161, all 10,000 passed, in three batches on successive commits, and again at ce4eec5.

## Blind spots

Eleven faults were found by model reviews although 10,000 seeds passed. The scenarios had no rolled-back client, no lie
in a replication message, no wrong clock before the first directory, and every recipient ended with four full polls. The
extensions use their own random stream, so each seed kept its earlier faults.

Each fix was then switched off in turn (`experiments/disabled-fixes.patch`). These are the failing seeds of 0 to 249 that pass
with the fix:

| Fix removed | Commit | Seeds | Violation |
| --- | --- | --- | --- |
| A tombstone names one envelope, and a reused token is sealed again | 26a86f4, with the rollback correction below | 25 | `lost` |
| Overriding claims, and gaps | b4add23 | 6 | `unrepaired` |
| Certified and corrected time | b4add23 | 5 | `lost`, `unsaved`, `unsynchronized_save`, `false_complete` |
| Hints to the top n | 2da9522 | 1 of 16, with only that extension and long epochs | `lost` |
| Departed holders make a poll incomplete | b4add23 | 16 | `false_complete` |

The first row found nothing three times. I blamed the scenario, and made it more pointed twice. The cause was that no backup
was taken at the start of a rollback, so the simulator had never rolled anything back, and the passing seeds meant nothing
for it. The next version gave two devices each other's stores. Only the removed fix exposed either.

The extensions found these faults in code that had passed its own tests:

| Seeds | Fault | Change |
| --- | --- | --- |
| 84, 89, 257 | Most relays started with one wrong clock. Clients followed them, and saved messages under a future epoch | A relay runs on the validators' time |
| 195 | With such a clock, a poll skipped a live epoch and called itself complete | It is incomplete |
| 22, 641 | Two more ways for absent holders to leave a poll complete | It is incomplete |
| 33 | A complete poll returned while committed messages waited behind a subscription's slow visit | A complete poll releases them |
| 479 | Holders of two envelopes of one token formed mixed helper sets | Probes name the envelope |
| 718, 917 | One dial of 9 s raised a timeout above the link's, so later polls never reached a guard | The timeout is bounded |
| 886 | A cached directory listed no active holder, so polls sent nothing and never heard of a newer one | Such a poll updates it |
| 1780, 1947 | A follower skipped directory versions, and kept the one from an outage | It fetches each |

Seed numbers refer to the scenarios of their time. Four checks were wrong for the new cases. A recipient can erase a message
before it reports it, a relay's rollback can undo an acknowledgement, an inventory cannot tell two envelopes of one token
apart, and a device reports its last deliveries in the instant of its rollback.

Before the extensions: Seeds 0 to 9,999 have about 106,000 faults and 117,000 messages, and take 1.4 core-seconds each on an AMD EPYC machine.
At commit 5660489 none has a violation. Every message is saved, and 156 end as `pending`: no poll qualified for them.

## The last failing seeds

Six of seeds 0 to 5,399 still failed at 32fa6c0. Three were [faults of repair](repair.md#honest-suspects-and-a-sole-witness), and two were
[wrong checks](promise-check.md). For the sixth, 3764, I had suspected a round that blocked while it waited for the directory. That
was wrong. The pushes that it seemed to ignore belonged to subscriptions that it had dropped.

No ordinary seed depended on hints, because with epochs of 480 s a periodic full poll is due every 120 to 240 s. One seed in 16 now has
24-hour epochs. With hints switched off at 8023430, seeds 100 and 128 of the first 200 report `lost`, and both pass with them.

A fault that shows once in 5,000 seeds hides after any change of the code. So I also ran about 4,000 seeds with some extensions forced on,
more partitions and no settlement. Seeds from 20,000 up in this table come from those runs, and do not replay without that forcing.

| Seeds | Fault | Change |
| --- | --- | --- |
| 3764 | A sender with the directory of an outage saved a message outside the first n relays. The follower read the hint only at its next renewal | Hints are pushed |
| 40176, 40577 | A full poll used up a hint while the message's holders were inactive. Later routine polls called themselves complete without it | The client stores whom the poll reached, and repeats it when k other candidates are active |
| 5761, 40214, 40366 | The cached directory listed no middle. The poll failed before a guard could announce a newer one | Such a poll updates it |
| 50137 | A follower at its longest backoff fetched a good directory, and then waited for a whole interval | It retries after 1 s |
| 6971 | Candidates always chose the same envelope of a reused token, which needed a lying helper | They draw one at random |
| 60027 | During a one-way partition a relay opened a link, whose handshake backed off for 252 s. The peer's datagrams kept it from counting as silent, and every cell waited behind that link's queue | Such a link is closed after 20 s |

Each change has a test that failed with the change switched off. Two forced seeds are explained, and were left:

- In 60264 a routine poll began 22 ms after a displaced save, 0.6 s before its hint. Acknowledging such a put only after its hint would
  close that gap, but the first n relays are usually down at that time.
- In 61162 replacements left six relays in a phase with 4-of-7, so `pending` was right and `unsaved` a false alarm.

A profile of a seed is flat: X25519 takes 15%, BLS about 12%, and no other function 4%. I found no cheap way to make it faster.

## 10,000 seeds with the extensions

At f3bbe42 six seeds failed. `docs/simulation.md` lists them.

**Seed 7060.** A lying relay kept asking two replaced relays, and their refused connections took its whole dial budget of one link a
second. Its datagrams to most relays were blocked, so for 107 s it refused to forward to them. Refused connections are now refunded. The seed
passes with that change alone applied to its commit. The new unit test was not run without the change.

**Seeds 566, 1557, 9270 and 9279.** On a short list a sender keeps no relay in reserve, so its hedges can bind every spare relay to a duplicate.
I first took this for a wrong check, and excused a sender's duplicates (1cb8b1c). All four then passed, which confirms the cause. But a model review
showed that the exemption would also have hidden seeds 464 and 9063, so it was reverted. The second pass over seeds 0 to 3,999, at 3e35cc9,
still had that weaker rule. Seeds 566 and 1557 show only because a lying relay of another phase no longer excuses an index. Keeping a
reserve on short lists too removed the cause (4611da9), at the price of a later last hedge there. Lists of the default length are unaffected.

**Seed 5368.** A send was pending for 28 s, so repair began. A relay was granted index 3, and the sender's put of index 4 reached it within 100 ms. Its
operator then had two indexes, and was refused as a helper. After two other holders lost their disks, it was one of the last three. Letting it help is
unsafe: a helper that may claim two indexes gives a colluding requester two combinations of the honest shards.

## The runs of 10,000 seeds

At commit f3bbe42 every message was saved, and **six seeds failed**. In each of them the message kept at least k fragments.

| Seeds | Violation | Cause | State |
| --- | --- | --- | --- |
| 566, 1557, 9270, 9279 | `unrepaired` | With 4-of-7 on eight or nine relays, a sender's hedged puts gave every spare relay a duplicate. A holder then left, and no relay could take its index | Fixed in 4611da9 |
| 5368 | `unrepaired` | A slow sender's put gave a relay one index just after repair had granted it another. It may then not help a repair, and only k holders remained | Open |
| 7060 | `lost` | A relay had no dial budget left to replace its blocked datagrams, so the validators excluded it and the message stayed pending | Fixed in 3e35cc9 |

A seed's schedule changes with the code. At f00cdff, seeds 1557, 9270 and 9279 still fail, and the other three pass, as do seeds
4,000 to 5,749. Seeds 0 to 3,999 ran at 3e35cc9 without a violation, but with a weaker check that excused the first cause.
The remaining seeds were not repeated.

At 4611da9, with the strict check, seeds 0 to 9,999 had no violation: 172,083 faults, and 126,155 messages, all saved. The cause of 5368 is
unchanged, and no schedule of that build meets it. The 20 fault workloads passed with `--settle` at f3bbe42 and at 4611da9.
