# A shorter manual

**Problem.** By `wc -w docs/*.md`, the manual had 52,698 words at a67b550 and 74,551 at f4fde224. Known issues filled over half of the README.

| Option | Result |
| --- | --- |
| Merge pages | Not done. It saves only the introductions, and breaks the paths that the code, the units and the changelog cite |
| Shorten the specifications | Not done. Nearly every sentence of `protocol.md` and `ledger-formats.md` defines bytes |
| State each section's invariant, and omit what follows from it | Chosen. It took about a third off the other pages |

The manual no longer has the tuning constants of timers, the exceptions that change only when a relay is asked, the options that `--help` lists, or
most test names. `git show f4fde224:docs/PAGE.md` has them. JSON records are given once, for the command line and the daemon.

## Known issues

An issue left the list only if an entry of this journal shows that two executions look the same to the party that must decide, or that every rule breaks another promise.
Its expected-to-fail test stays.

| Now a documented limit | Argument |
| --- | --- |
| An interrupted catch-up lets messages expire | [No assignment of relays works](bugs/deferred-holders-let-message-expire.md) |
| A shared receive guard; a guard that recognizes cover | [The options](bugs/receive-guard-pairs-correspondents.md) |
| A shared send guard on a small network | [Two attempts](bugs/late-guards-move-send-to-other-half.md) |
| `--no-wait`, a small issuer, false delays, a guard that recognizes probes | [Their table](bugs/open-limits-of-tokens-and-privacy.md) |
| Abandoned seals | [After `--no-wait`](bugs/immediate-poll-leaves-abandoned-seal.md), and [in another mailbox](bugs/abandoned-seal-outlasts-delivery.md) |
| False hints | [Every backoff delays a real message](bugs/false-hints-widen-polls.md) |
| Repeated floods | [They look like a dishonest relay](bugs/separate-floods-accumulate-exclusions.md) |
| An unfinished restart of 0.2.0 | [A rule that resumes also forks](bugs/lapsed-restart-request-of-earlier-release-forks-ledger.md) |
| A complete poll without a message that has lost all its holders | [Complete polls](complete-polls.md) |

The limits of repair, the envelopes of earlier releases and false reports of token reuse stay known issues. Their arguments [hold only for today's
formats](test-changes.md#limits-that-are-called-impossible-to-fix), or name a fix that was not built.

The rest of this entry has the measurements that the manual now only summarizes, as they stood at f4fde224.

## Linkability

`gullwing-bench linkability` runs production clients in the simulator for 8 epochs, records each operator's view in all
its roles, and lets it guess from that record alone. The default run has 60 relays and two seeds of 50 conversing pairs.
Epochs last 48 minutes with a poll every 3 minutes on average, or 16 minutes for pushed clients. IP addresses never change.
At commit f3bbe42 it took 94 core-minutes and exited with 0.

Outside the controls, no operator saw a repeated value that linked anything. The table shows how often it linked two things by the
timing of their events. Each cell is `right guesses / chance (margin)`, in percent, with a 99.99% confidence margin. A bold figure
exceeds chance by more than the margin. A guess counts only if the operator's record contains the right answer.
Each *control* disables a protection, to show that the attacker can then succeed.

| Clients and operators | Two addresses of a mailbox | Address and its recipient | Address and its sender |
| --- | --- | --- | --- |
| Routine polls, with common outages of 0.4 and 1.6 epochs | 1.2 / 1.2 (0.7) | 10.3 / 9.8 (2.5) | 7.0 / 9.6 (4.9) |
| The same; a fifth of the operators delay and drop cells | 1.2 / 1.2 (0.9) | 9.6 / 9.0 (5.5) | 6.4 / 8.8 (9.3) |
| Routine polls, each client with its own offline periods | 1.2 / 1.2 (0.8) | 11.1 / 10.0 (2.6) | 9.2 / 10.0 (5.1) |
| Pushes, with common outages | 1.2 / 1.2 (0.6) | 7.0 / 6.8 (1.7) | 8.2 / 7.1 (3.7) |
| The same, with delays and drops | 1.1 / 1.2 (0.7) | 6.6 / 6.0 (3.5) | 9.9 / 6.6 (8.5) |
| Full polls, with common outages | 1.2 / 1.1 (1.0) | 9.3 / 9.9 (2.4) | 9.5 / 9.8 (4.9) |
| Routine polls after an absence of six epochs | 1.4 / 1.2 (1.0) | 12.5 / 10.0 (3.2) | 8.8 / 10.0 (5.4) |
| The same, with delays and drops | 1.1 / 1.1 (0.9) | 11.7 / 9.7 (8.5) | 6.9 / 9.3 (10.5) |
| Pushes after that absence | 0.7 / 1.2 (0.7) | 8.0 / 6.9 (2.1) | 7.0 / 7.1 (3.9) |
| Full polls after that absence | 1.1 / 1.1 (0.8) | 11.6 / 10.1 (2.9) | 8.8 / 10.1 (5.4) |
| Two mailboxes each, routine polls, with common outages | 1.1 / 1.0 (0.5) | 9.1 / 8.0 (1.9) | 7.4 / 7.7 (3.2) |
| The same, with pushes | 1.1 / 1.0 (0.5) | 4.9 / 5.0 (1.2) | 5.4 / 5.2 (2.1) |
| Control: each epoch is polled through the guards of its own day | 1.1 / 1.2 (0.8) | **30.3** / 9.9 (2.9) | 11.2 / 9.7 (5.2) |
| The same, after the absence and all at once | **86.4** / 1.2 (1.4) | **52.6** / 10.2 (3.6) | 13.0 / 10.1 (5.8) |
| Control: an operator has half of the relays, in all classes | **95.2** / 1.0 (1.9) | **62.8** / 1.0 (2.8) | **50.1** / 1.0 (2.3) |
| The same, guessing by equal bytes | **69.8** / 1.0 (6.8) | **70.6** / 1.0 (5.8) | **33.2** / 1.0 (6.3) |
| Control: requests carry a client identifier, guessing by equal bytes | **100.0** / 1.2 (0.3) | no link | no link |

Guesses from the times of first and last events, or from the ends of long silences, are also at chance outside the controls.

A shared guard that pairs two correspondents is an expected failure, and a violation if it exceeds chance by 30 points plus the margin. With two mailboxes each, such a guard was right
for 36% of the pushed pairs and 20% of the polling ones, against 6% by chance.

Two further guesses concern one client's addresses of the same moment:

| Clients and operators | Storage pairs two mailboxes | A middle pairs two receive circuits |
| --- | --- | --- |
| Two mailboxes each, routine polls | 0.4 / 0.7 (0.3) | 0.0 / 1.7 (0.8) |
| Two mailboxes each, pushes | 0.4 / 0.7 (0.3) | 0.0 / 1.5 (0.7) |
| One mailbox, routine polls after the absence | none | 0.4 / 2.3 (2.2) |
| The same, with delays and drops | none | 3.2 / 1.7 (4.7) |
| Control: two mailboxes, polled together at all their relays | **95.2** / 0.7 (1.2) | **28.2** / 2.9 (9.0) |

Several of these are below chance, because a client keeps its addresses apart. A relay can therefore rule out a few
candidates: two addresses that it is asked for at the same moment probably belong to different clients.

A catch-up is hidden by random delays, which dilute the signal and do not remove
it. For full polls after the absence, the excess for an address and its recipient is 17 points with delays of up to one
minute, 8 with three, and up to about 2 with the default ten. That is inside the margin, but more seeds would probably show it.

A simulated guard has about ten clients and a real one thousands, which makes a right guess much harder, while months
of observation make it easier. The largest run, at commit ce4eec5 with other cell lengths, had 300 relays and 150 pairs (`--relay-count 300
--pair-count 150 --seed-count 1 --skip-controls`, with the populations `polling`, `absent` and `absent-explicit`; 55 CPU minutes).

| Clients, at 300 relays | Two addresses of a mailbox | Address and its recipient | Address and its sender |
| --- | --- | --- | --- |
| Routine polls, with common outages | 2.0 / 2.0 (1.1) | 17.6 / 16.1 (6.9) | 16.9 / 16.0 (11.8) |
| The same, with delays and drops | 2.3 / 2.1 (2.1) | 12.9 / 10.9 (12.0) | 7.7 / 11.4 (14.0) |
| Routine polls after the absence | 1.7 / 2.0 (1.3) | 18.8 / 17.1 (7.4) | 17.7 / 16.1 (11.4) |
| The same, with delays and drops | 0.9 / 2.0 (2.2) | 8.5 / 11.3 (10.8) | 13.6 / 10.9 (17.0) |
| Full polls after the absence | 1.8 / 1.9 (1.5) | 16.7 / 17.0 (7.1) | 16.5 / 15.8 (11.1) |

## A shared guard

Such a guard can pair two clients by the rhythm of messages and replies. There are two defences.
The two directions of a conversation use disjoint send guards, and deliveries are padded with cover.

`gullwing-bench shared-guard` measures both at 60 relays, against a passive attacker that is trained on the defended
traffic. The runs had `--seed-count 18` (900 pairs) or `--seed-count 12 --population
following` (600 pairs). Figures are in percent, with the 99.99% margin in parentheses. An arrow leads from the figure without
the defence to the one with it.
Bold figures apply to the product. These clients used TCP and other cell lengths, and deferred no fetches. In shorter runs, an earlier
change of the lengths moved the figures by under 2 points.

| Guard and clients | Pairs that share one | Right guesses among those | Chance |
| --- | --- | --- | --- |
| Send, polling | 39 → **0** | 69 (8) → **none** | 6 |
| Send, pushed | 89 → **0** | 58 (6) → **none** | 3 |
| Receive, polling | 20 | 84 (9) → **48** (12) | 14 |
| Receive, pushed | 21 | 91 (9) → **75** (13) | 14 |

These clients have five times a phone's polls and cover but the usual reply delays, so the last row understates the leak.

**A shared receive guard remains a leak.** By calculation, at 3,000 relays 0.45% of pairs share one.
It sees them one day in three. `experiments/shared_guard_model.py` estimates
the percentage of those pairs that a receive guard identifies among 1,000 clients at real rates, without and with cover:

| Client | After 1 observed day | After 7 | After 28 |
| --- | --- | --- | --- |
| Polls every 15 minutes; 4 messages a day, all from the partner | 16 → 1 | 99 → 7 | 100 → 35 |
| The same, with 58 more from other contacts | 0 → 0 | 1 → 1 | 6 → 4 |
| Pushed; 4 messages a day | 49 → 13 | 100 → 83 | 100 → 100 |
| The same, with 58 more | 4 → 3 | 36 → 31 | 99 → 97 |

A better attacker may exceed these figures.
For a sensitive conversation, poll on a schedule that ignores it: pushes, polls every few seconds, and
extra polls while waiting for a reply, show its rhythm. With fewer than about 90 operators,
failed or overloaded guards can still move a send to the other half.

## Settlement

`gullwing-bench settlement` settles 3,000 claims that stand for 1.2 billion receipts, at a rate of 1/1024, through four
validator processes. Each validator verifies every signature of the 1.27 million opened leaves. It exits with status 1 if a
claim is not paid in full or the supply changes. `--relays`, `--receipts` and `--audit-budget` change the size.

One run of a release build on a 32-vCPU AMD EPYC machine with other work and a load average of about 40:

| Field | Meaning | Value |
| --- | --- | --- |
| `claim_build.duration_s` | Building one claim of 400,000 receipts from a store | 1.35 s |
| `claim_build.copy_s` | The part of that for the durable copy | 0.41 s |
| `claim_build.peak_resident_bytes` | The process's peak memory during that build | 113 MB |
| `claim_build.longest_step_ms` | The longest time between yields to the event loop | 9 ms |
| `bytes_per_claim` | A signed claim | 149 bytes |
| `proof_bytes` | All audit responses | 943 MB |
| `claim_s`, `audit_s`, `total_s` | Publishing the claims, auditing them, and first claim to payment | 5 s, 32 s, 38 s |
| `lasting_state_bytes` | Growth of the ledger's snapshot, in a replay | 207 kB |

The benchmark extrapolates in four ways:

- Only opened leaves exist. It holds the validators' shares, computes the beacon in advance, and replaces each unopened
  subtree by a random hash with its leaf count.
- One claim is built from a store, from copies of one receipt with distinct tokens. The figure omits the verification of
  the receipts' signatures, which takes about 8 s per 400,000 in steps of 5 ms.
- The validators share one machine and use loopback, and one process submits for all relays.
- The calendar skips the windows, and the directory has no churn.

The byte formats are in Ledger formats.

## Teams

`tools/slow-links/run-teams` runs the command line against a local network of 36 relays, behind a link of 50 Mbit/s with a round trip of 150 ms. Each time is from the start of a
new process, so it includes the passphrase and the tokens. These are from a release build without link-time optimization, on 8 cores of a busy machine.

| Operation | Runs | Seconds | Target | Peak memory in MB |
| --- | --- | --- | --- | --- |
| Save a text for 100 members, with tokens in stock | 4 | 1.2 to 1.3 | 3 | 100 |
| The same, fetching its tokens | 16 | 2.3 to 3.0 | 3 | 98 |
| Receive 100 acceptances, and send the lists | 1 | 16.7 | | 94 |
| Save a file of 2 MiB | 2 | 5.2 to 6.1 | 10 | 96 |
| Receive it | 2 | 5.5 to 6.3 | 10 | 101 |
| Save a file of 10 MiB | 2 | 19 to 20 | | 115 |
| Receive it | 2 | 34 | | 152 |

The passphrase's key derivation takes 64 MiB of that memory.

## The app

`experiments/app-latency/measure` ran three times at commit ee07d83f, on 8 cores beside other jobs, in Chromium without a GPU. Both apps had a round trip of 150 ms to a local network, whose
relays had no delay between them. The recipient had 500 contacts, and one conversation of 100,000 messages, which were generated as failed sends. Ranges are over the runs.

| Measure | Samples per run | Target | Median | 99th percentile |
| --- | --- | --- | --- | --- |
| Opening that conversation | 50 | 200 ms | 79–102 ms | 136–151 ms |
| From Enter to the recipient's screen | 300 | 1 s | 233–247 ms | 421–529 ms |
| A file of 2 MB, from *Send* to the recipient's screen | 3 | | 8.9–9.4 s | |
| A search without a match | 3 | | 2.1–2.8 s | |

## Repair

`cargo test -p gullwing-relay --test storage -- --ignored measure_repair --nocapture` runs five departures from a group
of 12,000 envelopes, the size at 3 million fragments per relay. It uses default timers on simulated time, with 50 ms
round trips, no CPU or bandwidth limit, and a directory that reacts after 90 s.

| Quantity | Value |
| --- | --- |
| From the departure until every envelope has n indexes | 53 to 71 s |
| Bytes that all members send per repaired fragment, without link overhead | 4.8 to 5.5 KB, in 5 to 9 cells |
| Derived: sent by a relay with 3 million fragments, if 5% of all fragments need repair each hour | 1.8 Mbit/s |

`measure_anti_entropy` in the same suite runs 12 groups on 14 relays, each of which has a fragment of each group. Counts include audits, and
assume that no two messages share a packet. The fleet has 8,192 groups in each of eight epochs. Times are for all 12 groups, with ten seeds.

| Quantity | Value |
| --- | --- |
| Messages per group and minute, without changes | 66, or 73,000 a second in the fleet |
| The same with a put and a deletion every 30 s in every group | 85, or 93,000 a second |
| From a departure that no directory shows until every envelope has n indexes | 35 to 43 s |
| From the end of a partition of 0, 20 or 300 s until the deletions that four relays missed have finished | 6 to 61 s |

`gullwing-bench completeness --seed N` simulates a week in which 48 relays each leave at 5% an hour, and 8 devices poll every half hour on
average. It takes about 35 core-minutes in a test build. `--compression 4` shortens everything but the timers, so departures overlap more often.

| Runs | Incomplete full polls | Complete polls that missed a message | Routine polls that asked a closed epoch |
| --- | --- | --- | --- |
| Seeds 1 and 2 | 0 of 1,812 | 0 | 0 of 3,604 |
| Seeds 1 to 3, `--compression 4` | 33 of 2,673 | 0 | 0 of 5,334 |

All 33 follow one event of seed 2: five members of a group leave within 5 minutes by chance, which no client can tell from a partition.
On a large network at 5% an hour, a model predicts 0.3% incomplete full polls from such events.

## Survival

Both measurements use default timers. For 168 hours, each relay leaves for good at a rate of 5% an hour, and a new one
takes its place. The control drops all cells between storage relays. Departures are independent, relays are honest, and
all cells travel on links that lose nothing, not in datagrams.

**End to end.** `gullwing-bench durability --recipient-count 30 --messages-per-recipient 100` saves the messages on 30
relays, and keeps their recipients offline. Nearly every relay that a recipient knew has left by the end, so it starts from
a directory file. The run takes 16 minutes. `--compression` shortens epochs and the time between departures, but no timer.

| Departures | Delivered with repair | Without | Anti-entropy and repair cells sent per relay |
| --- | --- | --- | --- |
| 259 | 3,000 of 3,000 | 0 | 6.7 MB a day. With a full store, about 1.8 Mbit/s |

**Independent trials.** Those messages share their holders, so that run gives no confidence bound. The second measurement
runs only the replication and the stores of one placement group, with a directory that reacts after 90 s. Each week has its
own seed and is one trial, which fails if any envelope is lost. Once a repair has ended and 240 s have passed, it skips the
rounds until the next departure. A week takes about a core-second.

```sh
GULLWING_TEST_WEEKS=3800 cargo test -p gullwing-relay --test storage -- --ignored measure_survival --nocapture
```

| Mode | Weeks | Lost | Repairs | Repair time: median, p99, longest |
| --- | --- | --- | --- | --- |
| With repair | 3,800 | 0 | 159,050 | 39 s, 69 s, 97 s |
| The same, with no round skipped | 19 | 0 | 770 | longest 78 s |
| Without repair | 380 | 380 | | |

So a message survives the week with a probability of at least **99.92%**, at 95% confidence (Clopper-Pearson). These groups
hold two envelopes. One of 12,000 takes 53 to 71 s to repair, and the risk grows with the
square of that time: the calculated survival is 99.97% at 72 s.

## Validators

Four validator processes on loopback with default parameters, in the development profile, on a busy 32-vCPU AMD EPYC virtual
machine. One run each. The rows with 3,000 relays come from `cargo run -p gullwing-validator --example relay_load`, which makes
the relays' requests from one process.

| Measure | Result |
| --- | --- |
| Key generation | 0.3 s |
| One validator, 25 relays | 2.4% of a core |
| One validator, 3,000 relays | 6.9% of a core, 165 MiB |
| 150 of 3,000 relays go silent, until all are inactive | 61 s |
| They return, until all are active | 32 s |
| From a new relay's grant until it is active | 25 s |

## The committee

`cargo test -p gullwing-validator --lib simulation -- --include-ignored` runs 1,000 seeded changes with the production resharing and ledger code, on a
model of consensus. Validators crash at any write, pause and are partitioned, and one is also destroyed, restored from old disks or a dishonest dealer. After
each step, the shares on disk must still sign.

These figures are from one run each of the release build. The loopback runs shared a busy 32-vCPU virtual machine.

| Measure | Result |
| --- | --- |
| `validator reshare` on loopback | 0.3 to 4.3 s |
| From a validator's destruction to its replacement's first term, in `workloads/validator-replacement.toml` | 9 to 14 s |
| Three of four validators without `state/`, until the ledger resumes | 11 s |
| 49 replacements in a row on six one-core virtual machines, during 14 power losses, 17 partitions, 5 pauses and 6 restores of an old disk | 7 s each at the median, 40 s at most. No fork, and every receipt was paid. |

## The directory

At 3,000 relays, of which 5% depart each hour and later return; release build, one core of a shared AMD EPYC machine:

| Quantity | Value |
| --- | --- |
| A day of updates, one every 15 minutes, without link framing | 50 kB |
| The whole directory, at genesis and with full history | 0.47 MB, 1.24 MB |
| Applying and verifying an update | 4 ms |
| One group's placement, computed and cached | 12 to 23 µs, 0.14 µs |
| One relay's groups among 8,192 | 7 to 10 ms |

Each new relay adds about 160 bytes to the updates, and each change of an issuer's keys about 5 kB.

## The store

On a 32-vCPU AMD EPYC guest with ext4 on a virtual disk. Other jobs kept the load average between 50 and 120, which
inflates the times. Ranges cover at least three runs.

`gullwing-bench full-store` starts a relay process whose peers are all silent, so each time includes a 2.1 s wait. An empty
relay has 19 MB resident. With 3 million fragments and 3 million tombstones it has 202 to 208 MB.
Performance has the times until `/health` succeeds, with an empty page cache. A start reads 0.5 GB
after a shutdown and 0.7 GB after a crash. Without an index file, as at the first start after an upgrade, it reads 4.4 GB.

`cargo test --workspace --test end_to_end -- --ignored --nocapture measure_clients_beside` floods one middle and one
storage relay with 89,600 new channels and leases, and four times as many cover pushes, in about 40 s. An earlier subscription on
the same path keeps its cover and its pushes. In one run of a test build, the median put went from 7 to 11 ms. The median fetch
went from 4 to 52 ms, which includes the pauses in which busy relays batch polls.

`gullwing-bench compare-stores --batch-count 200` gives the user and kernel CPU of one put, read, deletion and receipt,
beside 100,000 stored fragments: 72 to 79 µs at 256 operations per commit, 98 to 134 µs at 16, and 518 to 632 µs at 1.
