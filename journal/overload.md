# Overload: from collapse to admission control

## Problem

Whenever relays were short of CPU, saves and deliveries stalled and the checker reported `lost`. In the known cases the
simulated devices were starved too, so nobody knew which side failed.

I confined 30 relays to one core, gave the devices eleven others, and ran the rollover in a third of its time
(`workloads/burst.toml`, with a drain of 16 s unless stated). A script set the affinities and summed the relays' counters every 4 s;
`run --relay-core-count` came later. Every figure is one run. The starting code carried 4,000 devices:

| Load | Saved | Delivered | `lost` | Send to saved p50 / p99, s |
| --- | --- | --- | --- | --- |
| 0.5 | 338 of 338 | 338 | 0 | 0.58 / 0.68 |
| 1 | 616 of 616 | 616 | 0 | 0.63 / 1.95 |
| 2 | 1,101 of 1,226 | 605 | 286 | 15.6 / never |
| 3 | 1,845 of 1,845 | 688 | 920 | 8.7 / 22.9 |
| 5 (schedule lag 2.4 s) | 2,563 of 3,087 | 287 | 1,005 | 17.1 / never |

## Causes

1. **Slow relays looked dead.** Hedge timers were 225 to 450 ms, and queues held 1 to 2 s. Each timeout moved to another guard,
   middle or storage relay, with new handshakes and key agreements. At load 3 relays accepted 4.1 puts per fragment.
2. **An accept livelock.** One task accepted connections and ran their handshakes, and it polled `accept` first. A backlog used up
   Tokio's cooperative budget, and a handshake was aborted after 2,048 further connections, finished or not. Each abort
   made a client dial another guard. I found this only after the first fix had left the core full at a tenth of the
   cells: `perf` showed 27% in `close`, mostly resets of unread connections, and 5% in `sendmsg`.
3. **Hidden queues.** With that fixed, connections waited in the kernel's backlog instead: 71,843 timed out in one run.

Suspects that were not confirmed: all 30 relays were active at the end of every run, and refusals for an unreachable
peer stayed below 1% of the cells.

**The messages were late.** With a drain of 60 s at load 3, 1,641 of 1,845 arrived, and then the drain's own polls
started a second collapse. With admission control and a drain of 80 s, all arrive at every load.

## Each change

Load 3 (12,000 devices), cumulative:

| Version | Delivered | Send p50 / p99, s | Note |
| --- | --- | --- | --- |
| Start | 688 | 8.7 / 22.9 | |
| Guards refuse by an integral controller and report their delay; clients back off | 197 | 2.4 / 8.4 | Livelock |
| One task per handshake | 512 | 8.0 / 19.0 | 6,500 refusals/s of connections that were seconds old |
| Drain the accept backlog; gain per second, not per sample; a proportional term; slower third dial | 1,679 | 0.89 / 2.5 | Not measured separately |

Other changes then doubled the capacity and concentrated the recipients on 6 of the 30 relays. Load 3 became 24,000 devices
and 3,858 messages:

| Version | Delivered | Send p50 / p99, s | Guards' delay is under control |
| --- | --- | --- | --- |
| As above | 1,712 | 0.64 / 0.94 | only after the burst |
| Mild and severe refusals, priority aging, slower second dial of a routine poll | 2,058 | 0.66 / 1.43 | after about 20 s |
| Use the overdue sample at once, square the proportional term, 500 ms poll queue | 2,155 | 0.65 / 1.42 | after about 12 s |

Sends got slower in the second row, probably because served polls compete with them for the core and refused ones do not.
`docs/overload.md` has the final figures.

On separate machines, a run of 300 relays and 160,000 devices went from 21,491 `lost` of 34,920 to none with the first
table's changes. `rollover-overload.toml` with relays on 20 four-core machines delivered all 57,175 messages at a p99 of
619 ms. Its busiest machine was at 62%, so that run shows capacity and not admission control.

The second row let one severe refusal end a routine poll. One lying guard could then fail every second poll, although failover
must be immediate. A poll now always tries again after its first refusal.

## Wrong guesses

- **A refusal before TLS is nearly free.** It takes about 80 µs, against about 400 µs for the guard's and middle's share of a
  poll (both estimated from the guards' CPU share). At load 3, the 2.3 tries that I first gave a routine poll used the whole guard.
- **A fixed gain per sample.** A relay that lags by 500 ms samples ten times less often, so it took 15 s to reach its floor.
- **The longest wait in any request queue is a safe signal.** One flooding relay that was alone in a queue could have closed
  a guard. The signal is now the shortest wait, with at least three waiting peers.

## Options not built

- **A priority flag in cells.** It is unknown before the handshake, where refusing pays. Beyond the guard it would be a tag.
- **Refusing at `accept`, with a reset.** It is cheaper, but would hit validators' probes, and looks like a censor.
- **Letting guards shed on their next hops' refusals.** A few dishonest relays could then stop everyone's routine polls.

## What remains

At load 5 a guard takes about 1 s to refuse, so each poll dials two or three guards, and refusals fill the guards until the
burst ends. Sends are unaffected.

Admission control does not help when the load generator is what starves. With relays and 24,000 devices on the same two cores, the
schedule lagged by 14 s, relays refused almost nothing, and 861 messages were `lost`. `steady.toml` on four contended cores
lagged by 30 s and counted 16,052.

`churn.toml --settle` at 471d233, beside seven other workloads and 20 simulator threads, lagged by 494 ms. It ended with 383 of
40,244 messages unsaved, 1 `lost` and 38 `late_deletion`. Saves nearly stopped between 60 and 80 s, which `save-stall.md` explains. A
second run without that load lagged by 8 ms, saved everything and had no violation.

## With client datagrams

Datagram sessions and the faster guard hedges of `polling.md` made overload worse: `rollover-overload.toml` on one machine went
from 220 `lost` to 6,290. I ran `burst.toml` with a drain of 12 s, every version in turn on each of six 8-core machines.

| Version | `lost` at load 5, with all processes on the same cores | Delivered of 3,858 at load 3, with the relays on one core |
| --- | --- | --- |
| 8726cf4, TCP only | 0 on five machines, and 779 | mean 2,041 (1,238–2,867) |
| Datagrams, with slower hedges after a refusal | 0, 0, 199, 1,353, 3,122, 3,260 | 1,402 (522–1,885) |
| And handshake timers extended by the device's own scheduling delay | 0 on five machines, and 359 | 1,295 (384–2,873) |

A starved device took its own delay for a silent guard, and its further hellos and TCP fallbacks kept it starved. The last row also
forgets a guard's datagram failures when it refuses a hello, which was not measured separately. The slower hedges by themselves
raised the second column from 890 and 1,088 to 1,581 and 1,426.

**The second column is still a third below TCP's.** In one run, guards counted two to ten times as many refusals, and most admitted
connections used TCP, so slow guards get both handshakes. Two guesses did not explain it:

- **Failing over at once on a refused session.** It replaced nine retries at the same guard, with which one guard could stall routine
  polls for 5 minutes. Staying on the guard delivered 1,685 and 1,333, against 1,581 and 1,426.
- **A refusal over TCP teaches a client that datagrams are blocked.** Without that it delivered 1,542 against 1,421, in one run, and
  sent more hellos on a network that does block them (`experiments/refusal-keeps-datagrams.patch`).

`rollover-overload.toml` on one machine at 9934c45 saved and delivered all 57,175 messages without a violation, in one run. The
rollover p99 was 4.8 s, poll to delivered 44 s, and the schedule lag 558 ms. `churn.toml --settle` saved all 40,244 messages and
delivered 40,157, with 87 pending, 134,373 fragments credited and no violation.

At ce4eec5 I ran `steady.toml` and `churn.toml --settle` at once, beside a linkability run, although each is specified for the whole
machine. They lagged by 771 and 200 ms. The first had 153 unsaved and 340 `lost`, and the second 5 `late_deletion`. I did not trace
them. One after the other they lagged by 3 ms, saved everything and had no violation.

Not tried: a longer interval between the repetitions of a hello after a refusal.
