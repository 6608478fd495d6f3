# Emulating slow and lossy networks

## Problem

Every workload had an ideal network, on which a send was within 7% of its floor. With 1% loss on real kernels the p99 was
1,194 ms instead of 426, and no benchmark on one machine could show that.

## Options

| Option | Outcome |
| --- | --- |
| `netem` in network namespaces | Not built. It needs root, and a queue for each of 80,000 devices |
| A TCP stack in user space | Not built. It would be neither Linux's, nor free in the relays' CPU figure |
| The earlier model: a whole write is lost, and waits for a timeout | It has no window, so it cannot share a limited link, and favoured TCP for bulk |
| A draw for each packet, and a model of TCP's timing | **Chosen.** [The manual](../docs/benchmarking.md#how-a-run-works) lists what it omits |

A relay's packets to devices are delayed in the devices' processes, which must agree on that relay's outages. So `burst_loss`
is a function of the seed, the sender and the time, without state. A link's queue has state, and stays in its owner's process.

The first version drew a segment's retransmissions in advance against the queue's present length. One drop then lost every
retransmission, and a 300 kB write at 64 kbit/s never arrived.

## The delay line

A relay's own thread first held its delayed datagrams. Those timers counted as relay CPU, and a pause of the event loop released a datagram up to 25 ms late.
The relay now sends each at once to a thread of the agent, which polls every millisecond and forwards it on time.

The relay still pays for one send and one reception. It no longer pays for waking the receiver, and receives no joined datagrams, so `run` measures without GRO.
Side by side on a busy machine, 989ba4b took 56.4 and 53.3 s of relay CPU with the old emulation, and 51.3 and 53.1 s with the new one.
Compare only figures of the same emulation.

The test machine's kernel has no `netem`. Holding a datagram at its receiver would need equal clocks on all machines, and still wake an idle relay twice.

The first version truncated the longest datagrams, so every hello between relays failed and they used TCP. Only a profile showed that. The test now sends the longest datagram.

## Against real kernels

The relays and client of 989ba4b on five virtual machines with Linux, BBR and an MTU of 1,500: four with four cores for 36 relays, and
one with eight for 5,000 devices, which send 80 messages a second for 70 s. Each row is one run with 5,114 sends, a generator lag of 2 ms
and no violation. The loss is 1%, and the jitter up to 20 ms.

| Impaired hops | Applied by | Send to saved, p50 / p99 / p99.9 | Poll to delivered, p50 / p99 | Bytes per device |
| --- | --- | --- | --- | --- |
| All | the emulation | 500 / 1,313 / 2,097 | 572 / 1,137 | 23,062 |
| | the network | 517 / 1,156 / 1,781 | 614 / 1,224 | 21,138 |
| The devices', over UDP | the emulation | 286 / 658 / 797 | 496 / 794 | 19,196 |
| | the network, with the delay too | 292 / 689 / 844 | 496 / 804 | 19,056 |
| The devices', over TCP | the emulation | 291 / 953 / 1,005 | 669 / 1,051 | 19,573 |
| | the network, with the delay too | 290 / 1,054 / 1,247 | 671 / 1,180 | 19,532 |

Datagrams agree within 6%. With all hops impaired the emulated p99 is 14% higher; the network did not impair the quarter of the relay
hops that stayed on one machine. **The model flatters TCP**: its p99 is 10% too low, and its p99.9 19%.

A first attempt with 20,000 devices and 174 messages a second had a generator lag of 0.3 to 1.1 s in four of six runs, and was
discarded. Its two TCP runs were valid, with a p99 of 983 ms emulated and 1,145 ms real.

## 989ba4b on the new workloads

One run each on a 32-vCPU machine that other jobs held at a load average of 30 to 90. Rows with a lag above 50 ms show that load, and
not the system: `rollover.toml` has a p99 of 426 ms on an idle machine.

| Workload | Send to saved, p50 / p99 / p99.9 | Poll to delivered, p99 | Bytes per device | Lag, ms |
| --- | --- | --- | --- | --- |
| `rollover.toml`, in the rollover window | 414 / 1,847 / 2,437 | 3,656 | 10,600 | 369 |
| `rollover-lossy.toml`, the same | 659 / 2,443 / 4,264 | 3,027 | 12,632 | 374 |
| `rollover-bursty.toml`, the same | 566 / 3,660 / 5,718 | 15,942 | 12,260 | 642 |
| `relay-outage.toml`, the same | 413 / 9,585 / 21,168 | 1,332 | 20,603 | 10 |
| `field.toml`, 2G | 3,103 / 9,421 / 12,722 | 10,994 | 23,870 | 16 |
| `field.toml`, proxy | 1,861 / 4,043 / 5,673 | 5,005 | 26,154 | 16 |
| `field.toml`, 3G | 861 / 2,515 / 3,887 | 2,820 | 24,983 | 16 |
| `field.toml`, 4G | 627 / 1,509 / 2,488 | 1,526 | 22,651 | 16 |

None of these had a violation. `backlog.toml` ended with 3,986 of 5,747 messages undelivered, which count as `lost`.
