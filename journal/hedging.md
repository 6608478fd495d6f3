# Hedging: making dead relays cost a send nothing

## Problem

On a new connection a send cannot be saved in under 550 ms: a dial, a TLS handshake and one request. About 5% of the
listed relays are dead, and a send touches seven, so about a third of sends meet one. The 99th percentile is therefore
the cost of one or two failures. The target was 900 ms. The baseline, which hedged everything on timers, measured 953 ms.

## Results on `rollover.toml`

Quiet 32-core machine, one run each, so there is no range. Times are in ms.

| Version | `rollover_send_to_saved` p50 / p99 / p99.9 | `poll_to_delivered` p99 |
| --- | --- | --- |
| Baseline | 569 / 953 / 962 | 979 |
| Silence reports, warm-up, two dials and one handshake | 569 / 938 / 946 | 941 |
| Two handshakes (and, separately, overlapping relays skipped) | 567 / 592 / 611 | 1,909 |
| The same, `rollover-silent.toml` | 568 / 967 / 1,364 | 2,935 |

## Each change by itself

A scaled-down rollover (3,000 devices, 1,014 sends in the window) on a busy machine, with the variants interleaved.
Each cell is the p99 of three runs. An asterisk marks a run whose schedule lag was 49 ms or more.

| Variant | p99 | Bytes per device |
| --- | --- | --- |
| Default: two handshakes, silence reports, warm-up | 663, 739, 934* | 19,400 |
| `Hedging::Timer` | 987, 993, 1,038 | 19,200 |
| `Hedging::ImmediateDial` | 991, 1,015, 987 | 19,300 |
| `Hedging::ImmediatePut` | 634, 641, 631 | 23,200 |
| Default without silence reports | 814, 916*, 1,025 | 19,800 |
| Default without warm-up | 688, 981*, 614 | 19,300 |

The warm-up shows no gain above this noise. It stays because it should remove two relay handshakes from the first
sends of an epoch on a large network, which is not measured. `ImmediatePut` has the best p99.9 (670 against 1,030), but
its 8 kB more per send would take a phone past 2 MB a day.

## Wrong guess: hedge the dial only

A dial costs no cryptography, so the first design dialed two guards and shook hands with the first that answered. The
scripted network predicted 560 ms, and the real run gave 938. A stopped process's kernel still completes the TCP
handshake, so the dead guard won the race. The second TLS handshake is about 1 kB.

## Options not built

- **A spare put at once.** The client cannot know which index the spare should hold. Covering any one failure takes
  ten puts, and gives relays two fragments of an envelope.
- **Substitution at the middle.** It needs each fragment's key wrapped for each spare: one more cell on every send,
  and a middle with one colluding spare could collect every fragment. [A spare for each index](send-tail.md) later avoided both.
- **A round-trip estimate shared by a client's circuits.** It would avoid spurious hedges on a loaded network, but a
  middle could set it and recognize the client's timers on another address.

The guard's report was chosen because a guard is also a middle for other clients, so it already knows which storage
relays are silent, and because TLS 1.3 lets it speak 150 ms before the client's first request could be answered. The
price is that a guard can steer puts, which is limited as `docs/routing.md` describes.

## Overload

The baseline collapsed when relays were short of CPU: one run delivered 59,761 messages and reported 6,416 saved.
Acknowledgements arrived after the 5 s timeout, and the next attempt repeated everything. Cells per send on the
scripted network, where five is the minimum:

| Queueing delay | Before | One retry at a time, 20 s timeout |
| --- | --- | --- |
| 1 s | 25 | 11 |
| 3 s | 55 | 13 |
| 12 s | never saved | 15 |

Retrying one put from the first timeout on gave 7, 9 and 11, but was dropped: if that put's storage relay is dead too,
the other four wait for it. The first timeout rose from 330 to 450 ms instead, since the bandwidth benchmark showed
spurious hedges on cold links doubling a send to 20 kB.

`rollover-overload.toml` (three times the load) still fails on one 32-core machine. Its p99 is 572 ms until the
rollover. Then the simulated devices, which use two thirds of the CPU time, saturate the machine, and the schedule lags by
10 s. Of 57,175 messages 47,299 were saved and 9,774 delivered by the end, and the checker counted 32,825 as lost.
`overload.md` has the causes and the fix.

## Polls

Skipping overlapping relays doubled the p99 of `poll_to_delivered`. Sender and recipient skip different relays, so the
recipient found the holders two relays at a time, in up to four rounds. It now asks all other candidates after the
first miss.

One run at 12,000 devices then gave 1,645 ms, which is still above the target of 1,500, and has no control at that
scale. The likely remainder is the random delay of up to 2 s before an overlapping relay that delivery needs: on the
scripted network, 5 of 60 random placements had one relay whose silence delayed delivery to about 2.6 s. The client's
tests now use one fixed placement, which is not such a case.

## The modes were removed

No user had a way to select a mode, and each added branches to guard selection and transmission. Two handshakes remain.
The others are in `experiments/hedging_modes.rs`.
