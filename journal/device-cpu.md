# The devices' CPU

## Problem

The 80,000 devices of `rollover.toml` used 332 s of CPU, or 4.2 ms each, and the target was half of that. **It was missed.** The
changes below save about 9% on a loaded machine, of which the product's share is about 6%. On an idle machine, an intermediate build took
0.98 times as long as 989ba4b in three alternated runs (333, 344 and 308 s against 352, 341 and 324).

Unless noted, the figures are from a 32-vCPU machine at a load average of 100 to 260, where an X25519 agreement took about 60 µs
instead of 25. The builds had no LTO, and compared versions ran at the same time.

## What a device does

A device of that workload makes 3.2 polls and 0.24 sends, and starts without circuits. The counts are from reading the code, and the datagrams from `strace`.

| Operation | X25519 key generations | Agreements | Signatures | Other curve operations | Datagrams |
| --- | --- | --- | --- | --- | --- |
| Empty poll of one known address | 0 | 0 | 0 | 1 decompression, now 0 | 2 |
| The same for two, in the hour after a rollover | 0 | 0 | 0 | 2, now 0 | 6, now 5 |
| Handshake | 1 | 2 | 0 | | 2 |
| First poll of an address | 4 | 4 | 3 | 1 key blinding | |
| First send to an address | 6 | 6 | 0 | | |
| Sealing one envelope | 2 | 3, now 2 | 1 | 3 key blindings | |
| Receiving one envelope | 1 or 2, now 0* | 2 or 3, now 1* | 6 to 8, now 6 | 1 blinding, 1 verification; 2 subgroup checks, now 0* | |

\* For a sender's further envelopes in one visit.

In a call-graph profile, waiting for events had 18%, the emulated network 12%, new channels 9%, handshakes with their sockets 7%,
the rest of the link's task 10%, planning a poll 7%, authorizations 4%, sends 5% and deliveries 5%. Almost nothing else exceeds 1% by itself.
Cryptography and the kernel together are over 40%, so half would need nearly all other code to cost nothing.

## Changes to the product

| Change | Gain by itself |
| --- | --- |
| The operations in the table | 2.5% of the samples. A backlog from one sender: opening fell from 23% of the time to 7% |
| X25519 through AWS-LC's C interface. The safe binding builds key objects, and tries to parse each public key as DER | 2.4% of the samples |
| Ranking the middles in one pass. If few relays were older than the address, the whole class was sorted and read | Up to 10% of a profile at 3,000 relays, which was not repeated. Nothing at 60 |
| A guard acknowledges two segments with the first response | One datagram per poll after a rollover, and 4% fewer wake-ups. No measurable CPU time |
| An empty routine poll commits at most every 30 s | A commit and a checkpoint per frequent poll on a phone. The load generator's store is in memory |

The shares of samples are from 12,000 devices and 36 relays, where the total fell from 77.2 s to 72.6 s without huge pages.

## Changes to the load generator

These save a phone nothing.

| Change | Gain by itself |
| --- | --- |
| Huge pages for a device process's heap | 3% in that run (70.4 s), and between −3% and 16% in four short, noisy ones. About 10% more memory |
| No task and no channels per socket | About 1% of the samples, and less code. It may cost on an idle machine, because each datagram now wakes the link's task twice |

## Not adopted

| Idea | Reason |
| --- | --- |
| Waking a device process at most every 8 ms | 9% in one run, but it adds to every measured latency and helps no phone |
| Fewer device processes than cores | It would only batch the benchmark's wake-ups |
| One ephemeral key and one signature for all storage relays of a circuit | 4% by calculation. RFC 9180 does not allow the reuse, and a relay that registers another's onion key would get the same AES key and nonces |
| Holding the first response of two addresses at the guard, for a poll of 3 datagrams | The relays of one address could then delay the other, and link them |
| Using the time of the last routing event in `get_overlap` | Under 1%. A privacy test failed, because an idle exchange's overlaps no longer expired |

## Wrong guesses

- That TLB misses explain the flat profile. Huge pages removed little.
- That wake-ups explain most of it. Device processes that were starved, and so never slept, used only a quarter less.
