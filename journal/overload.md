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
  sent more hellos on a network that does block them.

`rollover-overload.toml` on one machine at 9934c45 saved and delivered all 57,175 messages without a violation, in one run. The
rollover p99 was 4.8 s, poll to delivered 44 s, and the schedule lag 558 ms. `churn.toml --settle` saved all 40,244 messages and
delivered 40,157, with 87 pending, 134,373 fragments credited and no violation.

At ce4eec5 I ran `steady.toml` and `churn.toml --settle` at once, beside a linkability run, although each is specified for the whole
machine. They lagged by 771 and 200 ms. The first had 153 unsaved and 340 `lost`, and the second 5 `late_deletion`. I did not trace
them. One after the other they lagged by 3 ms, saved everything and had no violation.

## Goodput at three and five times the load

Counters every 4 s showed a second stable state. The start of the burst admitted about 3 s of work. Hellos then waited longer than
TCP connections, because an iteration read 512 datagrams and accepted 1,024 connections. Every client fell back to TCP, took the
refusal there as proof that UDP was blocked, and was refused about five times per poll. Those refusals kept the guards a second late.

All runs had a drain of 12 s and ran on reserved cores of a machine with a load average of 60 to 110, mostly two at once. Identical
code varied by a third. "In the burst" is receipts divided by five at 24 s; load 1 delivers 659 to 721.

| Load 3, cumulative | In the burst | Delivered of 3,858 | Send p99, s |
| --- | --- | --- | --- |
| 541c15c | 49 | 1,280 | 3.5 |
| The same with `--device-udp off` | 16 | 1,167 | 2.2 |
| Routine polls fall back to TCP after four timeouts; a refusal does not count against UDP | 26 | 675 | 2.8 |
| Slower repeated hellos and fourth guard, a refusal clears a guard's UDP failures, 4,096 datagrams per read, and the two rejected changes below | 315 | 2,189 | 1.5 |
| 32 requests per iteration, and a still slower fourth guard | 615 | 2,594 | 0.77 |
| 16 requests, and a fallback after eight timeouts | 701 | 2,931 | 0.69 |
| As committed, with Noise handshakes and 512 datagrams | 836 | 3,411 | 0.65 |
| The same with `--device-udp off` | 285 | 2,068 | 0.90 |

One change at a time, from a variant with 32 requests that had 575 and 2,650. Each is one run, and within the noise except for the
send p99 of 1.3 s with 128 requests, against 0.8 to 0.9 s.

| Change | In the burst | Delivered | Outcome |
| --- | --- | --- | --- |
| 128 requests per iteration | 508 | 2,548 | 16, only while refusing, so other relays keep their batches |
| Hellos repeated after one timeout | 483 | 2,522 | Four timeouts: a fifth fewer refusals |
| Refusing guards do not report their target as the least delay | 646 | 2,828 | That report was rejected |
| No slower fallback after a recent UDP answer, and no clearing by a refusal | 481 | 2,641 | The first was rejected: it slows a send after a change of network |
| A target of 60 ms | 695 | 2,796 | Rejected: send p99 1.05 s |
| A faster decrease and more idle samples | 632 | 2,945 | Not kept |

**Wrong guess: the client's fallback timer is the cause.** By itself it gained nothing, because any fixed timer expires once a guard is
a second late. The guard has to answer in time.

Load 5 still collapsed, with 15 and 20 deliveries in the burst. Reading 2,048 datagrams, or a fallback after 16 timeouts, gave 157 to 435
in five runs, and the one that I inspected still had guards that were 3 s late. Its guards had admitted 5,000 polls at the start, before their
first late sample. With the limit of 16 late arrivals, twelve runs gave 380 to 871, although their devices lagged. Among those, the slower
fallback, a slower next guard and an accept batch of 32 made no clear difference, and 2,048 datagrams gave 575 and 687 against 511 and 498.
`docs/overload.md` has the final runs. At load 3 they deliver 72 to 103% of load 1 during the burst, while saving three times as many.

The price: on a network that blocks UDP, a device's first routine poll takes 1,668 instead of 1,017 ms at the p99. Its first send is
unchanged, at 938 against 964 ms. With 16,000 devices and 60 messages/s, the rollover p99 was 452 ms against 450 ms at 541c15c, and with
silent relays 671 against 766 ms. Each is one run, and includes all other changes since that commit.

## `lost` and `late_deletion` without enough CPU

At 541c15c, with relays and devices starved together:

| Run | Drain, s | `lost` | `late_deletion` |
| --- | --- | --- | --- |
| `burst.toml` on two contended cores, lag 12 s | 420 | 0 | 207 |
| Two thirds of it, on one core for 44 s, lag 12 s | 1,100 | 0 | 0 |
| A quarter of `churn.toml`, on one core for 70 s, lag 22 s | 130 | 0 | 0 |
| `churn.toml` on four contended cores, whose devices never recovered, lag 76 s | 200 | 1,736 | 2,202 |

Both are late, not permanent. In the second run 40 fragments remained at 360 s, and they disappeared along with new receipts until 1,008 s. So
their acknowledgements had failed, no relay had a tombstone, and their recipients poll every 900 s. The third run left 215 of 7,918
messages `pending`. That fits the loss of three holders while repair was starved, but I did not trace them one by one.

**Withdrawn: an early poll for an unconfirmed deletion** (`experiments/early-poll-for-deletions.patch`). A model review found that a sender can
queue such tombstones at will, and so set the poll rate of all the recipient's mailboxes and link them.

## The collapse of `capacity`

Stalling every `fdatasync` during 450 ms of each second reproduces the refusal per message of `cost-by-role.md`. An acknowledgement
timed out after 180 ms and moved to another middle. Its new channel had no authorization, so the relay did a key agreement, refused
it, and then verified a third copy. Acknowledgements now wait four timeouts. One run each, with 3,000 mailboxes:

| Per message | Refusals | Key agreements | Cells | Puts |
| --- | --- | --- | --- | --- |
| Before, without stalls | 0 | 4.4 | 49 | 5.1 |
| Before | 0.94 | 7.7 | 64 | 7.0 |
| After | 0 | 6.2 | 55 | 6.5 |

The rate rose from 595 to 768 messages/s, but that build also had cheaper verification. Puts are still hedged on a slow disk, because a
user waits for them.

## Counting the amplifiers

`overload-recovery.toml` never recovered, and the fleet's rollover left 134,620 late deletions. I summed the relays' counters every few
seconds, and added temporary ones to the client's routing. The machine had a load average of 50 to 600 and one disk of about 6,000 writes
a second, so the counts say more than the times. Each figure is one run.

| Overloaded resource | Counted per second | Cause |
| --- | --- | --- |
| Storage CPU | Storage relays had a delay of 200 ms, while guards had 30 ms and refused few | A guard saw only its own CPU |
| Disk | 1 to 12 commits in the whole network; 5,100 repeated acknowledgements for 3,400 new ones; 1,700 `Unauthorized` | No signal covered the disk. Each repeat took a new middle, and so a key agreement, a refusal and a signature |
| Devices' CPU | For 720 send attempts: 1,900 probes, 1,000 further guards dialed and 740 TCP dials, while the guards had no delay | A device took its own delay for a silent guard. An overdue probe was repeated for every request. After 5 s a device also starts a directory recovery, and the workers ran out of file descriptors |
| Guards' CPU | Two refusals per poll, at about 40 µs each; up to 3,800 requests shed by middles after admission | The controller oscillates, and admitted most clients while it reported no delay |
| Guards' bandwidth | 900 admitted connections for 20 fetches | No signal covered the network |

With a shortage of CPU or disk alone, refusals for an unreachable peer stayed below 10 a second until a collapse was complete.

### Changes

1. A guard probes random storage relays, and uses the median of their delays. A relay's delay includes its commits.
2. A refusing guard reports at least its target, and middles shed a poll after 1 s instead of 0.5 s. The integral term pauses while the delay falls.
3. Five sessions a second are always admitted. A starved machine used to refuse 98% of a load that was not the cause.
4. The device's scheduling delay extends every timer of its links, and suppresses the directory recovery.
5. Fetches and acknowledgements wait like puts once two guards have reported overload.
6. A poll repeats failed acknowledgements until its timeout, and the guard keeps its session admitted for 20 s after a fragment.

They were measured only together, except where stated below. 1 and 3 to 6 each have a test that fails without it.

| `overload-recovery.toml` | Sends normal after | Unsaved | `lost` |
| --- | --- | --- | --- |
| 22bcc0f, ended 100 s after the burst | Never, in two runs | 532 and 32,308 of 36,239 | 1,278 and 743 |
| 22bcc0f, half the size on one core | About 45 s | 0 | 0 |
| c317346, ended as the first | 45 s | 0 | 0 |
| 4c83fad, the same | 17 s | 0 | 0 |
| 4c83fad, the whole workload | 33 s | 0 | 0 |

Normal means a p99 under 1 s in each second. Two runs had a few such seconds a minute or more later, which I did not trace. Both collapses
coincided with commits of several seconds. The saturated relays saved and delivered 530 to 730 messages a second, so the
backlog at the end of the burst needed 23 to 41 s. Repeated acknowledgements fell to 16% of the new ones in the worst 10 s.

### A saturated link

5,000 devices polled in a rollover of 15 s through 30 relays of 1.2 Mbit/s, and 342 messages were sent.

| Version | Send p99 | Delivered after a drain of 20 s | Polls after the rollover |
| --- | --- | --- | --- |
| 22bcc0f | 8.9 s | 17 | Under 30 fetches a second until the drain |
| Probes, of which a lost one counted as no delay | 2.8 s | 140 | Still overloaded |
| A lost probe yields no sample | 1.15 s | 295 | Normal within 15 s |

The drain's full polls saturate those links again. With 12,000 devices, whose routine polls alone nearly fill them, the first two versions
delivered under 1%. The third was not run there.

### Deliveries at three times the load did not improve

Receipts divided by five at 24 s of `burst.toml`. A third of the load gives 715, and half of it 864.

| Version | In the burst | With a drain of 12 s | Send p99, s |
| --- | --- | --- | --- |
| 22bcc0f | 258, 447, 513 | 2,283 to 2,975 | 1.06 to 1.81 |
| 4c83fad and ca55280 | 329, 401, 475, 843 | 2,944 to 3,835 | 0.70 to 0.93 |

Four consecutive runs of one build, with the relays' files in memory:

| Variant | In the burst | Send p99, s |
| --- | --- | --- |
| The old controller, with a target of 30 ms | 685 | 0.72 |
| Changes 1 to 3, with 45 ms | 772 | 0.71 |
| With 80 ms | 681 | 1.06 |
| With 80 ms, and batches of 128 while refusing | 219 | 1.89 |

**Wrong guess: a higher target gives more goodput**, through larger batches. It admits seconds of work at the start of the burst instead.
The scheduler gives the five receive guards a fifth of the core whatever they need, and refusals take about half of that. One refusal per
poll would free it, but then one lying guard could fail a poll.

### Dials while nothing responds

A fleet run collapsed in the rollover, when its network's queues grew to 70 s. A million devices with a pending send or poll kept them full
with 600,000 to 2 million TCP dials a second. Its guards still counted a lost probe as no delay.

Each attempt of a send dialed its whole sample, and a process's first directory recovery could dial every relay. A send now dials two guards, as a
routine poll does, and the directory's age limits a recovery. On simulated time a pending send makes 31 dials in the first two minutes, and then 4.4 a minute.
That was not measured on the fleet. Explicit polls still dial every guard.

### `lost` on a starved machine

`faults/destroy.toml` and `faults/mixed.toml` ran on one core beside three busy loops. They counted 64 and 56 `lost` at 22bcc0f, with
251 and 126 messages saved, and 9 and 91 at 4c83fad, with 423 and 179 saved. With the same 40 s of starvation and then eight cores for a
longer drain, both saved, delivered and erased everything. So those messages were late. `field.toml` on four shared cores lagged by 2 s and
lost none.

### Options not built

- **Admission by the response times of clients' requests.** It needs no probes, but a client with one slow storage relay could close a guard.
- **A timer that repeats acknowledgements after the poll.** A suspended phone has no timers, so it would help only the load generator.
- **Stricter priority for sends.** In `overload-recovery.toml` the five guaranteed sessions a second are half of all polls, so deliveries
  continue while sends wait. At the fleet's load per guard they are a few percent.
