# A guard that both correspondents use

## Problem

`gullwing-bench linkability` showed that such a guard pairs two clients 62% of the time, against 13% by chance, with a
margin of 27 points. The figure mixed two cases, and counted only full-size cells.

| Guard | What it sees | Signal | Pairs that share one, of 3,000 relays (computed) |
| --- | --- | --- | --- |
| Send | Five full-size cells per envelope | A reply follows a message by a poll interval or less | 0.9% |
| Send, counting the spare | The spare gets a handshake for every send on a new connection | The same times, without a cell | 3.6% |
| Receive | Which polls bring envelopes, and the time of each push | The same alternation, and equal volumes | 0.45% |

So send guards were nine tenths of the exposure, mostly through the spare, which nobody had counted.

## Two instruments

`gullwing-bench shared-guard` runs production code, with the linkability harness's clients. Its attacker is trained on
other seeds with the same defences and the true labels. It learns which bursts are messages from every cell's length and
millisecond, and then how those coincide at eight time scales. Without defences it reaches 84% at a receive guard. A test
shows that it discards cover that is one millisecond off. It is passive.

`experiments/shared_guard_model.py` models events only, so it can give a guard 1,000 clients for four weeks at real
rates. Its attacker is a linear filter that is trained for each policy. Both attackers give lower bounds.

## Send guards: disjoint halves

Cover only slows a guard down. But a sender knows whom it writes to, so a pair can avoid sharing: each send class has two
halves, and a bit of the pair's shared secret gives each direction its own. It costs no bytes and no server CPU.

| 60 relays; conversations that some send guard paired | Polling | Pushed |
| --- | --- | --- |
| No defence | 31.8% of 900 | 71.8% of 600 |
| Halves by a bit of the operator's key | 1.3% of 1,500 | not run |
| Halves balanced by the ledger (built) | 0 of 900; none shared a guard | 0 of 600; none shared a guard |

The polling clients show about one send guard each, not two, so the first figure is low. The likely cause is that they
suspend before a token refill ends, and the token request of each send connects to one guard only.

The costs:

- A client with contacts in both halves shows its IP address to twice as many send guards, each with part of its traffic,
  and needs two connections where one would have done.
- It departs from the fixed requirement that, by default, a client has about five guards per class and no choice depends
  on the mailbox. A send class has two samples, and the choice depends on the pair. **It is therefore off by default**
  (`separates_send_guards`). The requirement's purpose seems to hold, because the bit is random to everyone but the two
  correspondents, so these figures are an argument for amending it.

Halves by key bit needed no format change, but one class of seven operators in eight then has a half of at most one.
Alternating by order of arrival would flip later operators whenever an entry leaves the directory.

## Receive guards: cover envelopes

A mailbox has one guard for all its contacts, so halves do not apply. Contacts could compare guards and move, but a
hostile contact could then find or steer a victim's guard. Spreading polls over m guards would lower the conditional
figure and multiply the pairs that share one by m². Neither was built.

The model's percentage of clients paired after 1, 7 and 28 days of observation. Chance is 0.1, and the standard error at
most 2.2 points. The partner sends 4 messages a day; a quiet client gets no others, and a busy one 62 in all.

| Guard | Policy, in envelopes a day | Quiet | Busy |
| --- | --- | --- | --- |
| Receive, polled every 15 minutes | None | 16, 99, 100 | 0, 1, 6 |
| | Counts padded to a multiple of 4 | 17, 99, 100 | 0, 1, 6 |
| | 40 added, independently | 1, 13, 64 | 0, 0, 1 |
| | 40 added, as exact copies of the conversation process | 1, 3, 17 | 0, 0, 1 |
| | Padded to 40, independently | 0, 4, 20 | 0, 0, 1 |
| | Padded to 40, in bursts | 1, 5, 30 | 0, 1, 1 |
| | The same, with delayed replies | 1, 5, 26 | 0, 1, 2 |
| | Padded to 20, in bursts | 3, 27, 86 | 0, 1, 3 |
| | Padded to 60, in bursts (1.0 MB idle) | 0, 1, 9 | 0, 0, 1 |
| | **Padded to 40, in bursts, within a budget** | 1, 7, 35 | 0, 1, 4 |
| Receive, pushed | None | 49, 100, 100 | 4, 36, 99 |
| | 40 added, independently | 24, 90, 100 | 2, 20, 88 |
| | 40 added, in bursts | 11, 77, 100 | 3, 18, 82 |
| | 40 added, as exact copies | 5, 57, 100 | 2, 14, 75 |
| | **40 added, in bursts, within a budget** | 13, 83, 100 | 3, 31, 97 |
| Send, without halves | None | 14, 96, 100 | 0, 1, 5 |
| | 40 cover sends, as exact copies | 1, 1, 11 | 0, 0, 1 |

- Counts carry almost nothing. The signal is whether a poll brings anything. For the same reason, delaying receipts would
  hide nothing: the fragments have already passed.
- *Padding* a poll to the cover's count beats *adding* the cover (20 against 64), and costs less.
- The wrong guess was that bursts always help. They cost a polling client something, and are kept for pushed ones.
- Exact copies know the simulated users' habits, which real software would not.
- Cover buys time and no more: over seven times as much for a quiet polling client, and less for a pushed one.

With production code at 60 relays, cover took a shared receive guard from 83.7 ± 8.8% to 48.2 ± 12.2% for polling clients,
and from 91.0 ± 9.4% to 75.0 ± 12.8% for pushed ones. Chance is 14%, and the margins are at 99.99%. An earlier run of 30
seeds, with a looser budget, gave 80.3 ± 7.6% and 45.0 ± 9.7% for polling. The harness polls five times as often as a phone
and has five times the cover, while replies keep their delay. That flatters the pushed figure.

### Making cover look real

The first plan ended cover at the middle. The guard would have recognized it, because it measures the round trips to
storage, the second round of fetches and the commit before each answer. So storage serves it, and the client runs it
through the code of a real envelope, with a local commit. A relay delays its answer by the duration of its last commit.
The attacker's first stage rates a real burst above a cover burst with probability 0.52 when polling and 0.54 when pushed.

Reading the code found two more faults. A guard could force an acknowledgement onto a new channel, where only a real one
was refused and repeated. And cover made a catch-up ask overlapping relays that it would have skipped. Both are fixed.

The simulator has uniform delays and no CPU time. On a real network a guard might still use the client's decryption time,
or the spread of a push's five fragments beyond the 25 ms for which the middle holds them. Neither was measured.

### Cost

| `gullwing-bench bandwidth`, MB a day | Idle | 62 messages each way |
| --- | --- | --- |
| Before cover | 0.37 | 1.83 |
| 40 a day | 0.87 | 2.08 |
| Within 8 + 50 a day, real envelopes included (three seeds) | 0.76 to 0.87 | 1.83 to 1.98 |
| Within 8 + 40 a day (chosen; three seeds) | 0.75 to 0.90 | 1.84 to 1.89 |

The later rows also have shorter acknowledgements, and a middle that keeps holding page summaries when a fragment passes.
Their savings were not measured separately.

With one cover envelope forced into every poll, `gullwing-bench capacity` gave 3,550, 2,670 and 2,510 µs per poll against
1,160, 890 and 990 (alternating runs of a development build on a loaded machine). So one costs about two empty polls.
The fleet's mean device polls 1,291 times a day, and 40 cover envelopes add at most 6% to that. An idle phone that polls
every 15 minutes costs about 80% more than before. A run of a few minutes with new devices contains little cover.

## What else could cover a send guard

These were considered with disjoint halves off. None was built or measured.

| Option | Why not |
| --- | --- |
| Another choice of guards that ignores the pair | Two independent uniform choices already collide least. Rotating more often exposes more pairs. |
| Cover sends | The 0.14 MB that is left of the idle budget buys about 14 a day. The model's figures are for 40 exact copies. |
| No handshake with the spare | A quarter of the pairs, but a dead first guard then costs a timeout in the 99th percentile (`hedging.md`). |
| Decoy handshakes with the spare | The most promising: the spare sees nothing else, so they would look real. They do nothing at a shared first guard. |

## Disjoint send guards became the only behaviour

The design rule had forbidden any choice of guard that depends on the recipient. It now forbids only a choice that reveals something
about the mailbox, and the half is random to everyone who lacks both secrets. An option would have protected only pairs that both set it.

A stored sample of a whole class is split into its halves in order, so the upgrade keeps a client's guards. The control of `shared-guard`
had used the option. It is now a network whose operators are all in one half, so the client has no path for it.

## The revocation log made cover recognizable

A fetch confirms the log before it opens an envelope, and cover took the same code path. Yet `shared-guard --seed-count 10 --relay-count 24
--pair-count 20 --epoch-count 1 --population following` rated a real burst above a cover burst with probability 0.62, against 0.49 at a67b550.

The printed bursts had the first acknowledgement 75 ms after the first fragment, or 225 ms if the client first asked for a suffix. A response of *any* guard
confirmed the log. Most real envelopes are replies, so a send guard had just responded, and the request was missing. Equal code is not enough
if it reads state that only real traffic changes.

| Responses that count for a fetch | Real pushes with a request | Cover pushes with one | Detection |
| --- | --- | --- | --- |
| Those of any guard | 345 of 1,301 | 353 of 704 | 0.62 |
| Those of the fetch's own class (built) | 614 of 1,300 | 362 of 703 | 0.53 |

The fix delays a fifth of the real pushes by a round trip. A send still counts every guard's response, which saves it a round trip and is in the threat model.

`linkability --seed-count 1 --pair-count 25 --skip-controls`, with the populations `polling`, `following`, `absent` and `mailboxes`, had none of
its 210 findings above chance at a67b550, and none with the log before this fix. Its margins are wide: about 12 points for an address and its
recipient under active attack, and 15 to over 100 for a shared guard. With two mailboxes, a shared guard's right guesses rose from 9% (margin 15) to 30% (margin 37),
against about 11% by chance. That was noise.

### With more seeds

The same commands, with 10 seeds of the population `mailboxes` and 100 seeds of `shared-guard`. Rates are in percent, as right guesses / chance (margin), for the method `coincidence`.

| Figure | a67b550 | 19e1b46e | 19e1b46e, where a fetch never confirms the log |
| --- | --- | --- | --- |
| Two mailboxes: a shared guard pairs correspondents | 21.2 / 11.5 (8.5) | 18.9 / 11.8 (7.5) | Not run |
| Two mailboxes: an address and its recipient | 16.0 / 14.9 (1.5) | 16.6 / 15.1 (1.5) | Not run |
| Two mailboxes: an address and its sender | 15.3 / 15.2 (2.7) | 16.8 / 15.4 (3.3) | Not run |
| Pushes: a shared receive guard pairs correspondents | 38.6 / 10.1 (5.7) | 38.6 / 10.1 (5.6) | 38.4 / 10.1 (5.6) |
| Pushes: cover detection | 0.518 | 0.534 | 0.518 |

No rate is measurably worse. An address and its recipient are near the margin in both builds, so more seeds would probably show a small excess, which was not traced. The other populations were not run.

The 0.016 of cover detection is real, and comes from the request for a suffix. Whether a fetch makes one depends on the time since that class of guards last confirmed the log. By reading, a guard sees that time anyway,
and this attacker only lacks it as a feature. It was not removed: without the request a revoked device keeps its name, and a request before every push would cost each a round trip, for no change in the pairing.

## Receive guards got halves too

The section on cover says that halves do not apply to receive guards. [They do](receive-halves.md).
