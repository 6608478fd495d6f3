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
| One ephemeral key and one signature for all storage relays of a circuit | 4% by calculation. RFC 9180 does not allow the reuse, and a relay that registers another's onion key would get the same AES key and nonces. [Built later](holder-chains.md#why-the-shared-key-is-safe), with the relay's id in the derivation |
| Holding the first response of two addresses at the guard, for a poll of 3 datagrams | The relays of one address could then delay the other, and link them |
| Using the time of the last routing event in `get_overlap` | Under 1%. A privacy test failed, because an idle exchange's overlaps no longer expired |

## Wrong guesses

- That TLB misses explain the flat profile. Huge pages removed little.
- That wake-ups explain most of it. Device processes that were starved, and so never slept, used only a quarter less.

## After the client's redesign

The target was 0.70 of 5404910's device CPU in the rollover window. A profile of the poll thread in a cold window, after hints survived restarts (14,000 devices, no LTO, a busy machine):

| Share, % | Work |
| --- | --- |
| about 18 | X25519 for new channels and handshakes |
| about 7 | Authorizations, and the key of the new epoch |
| 6; 3.7 | Reads of the store with their decoding, of which 1.2 is the decompression of a root key; writes |
| about 5 | The emulated network: sockets, queues and the clock |
| 2.3 | `memmove` |
| at most 1.1 each | Expected contacts, erasing an expired epoch, the guard sample, scanning timeouts, and a long tail |

Large futures and assembly truncate the stacks, so inclusive shares are lower bounds. No function of the client outside cryptography has more than 1.2%, and I changed none.
The large items are the first polls of new addresses, which only the protocol can remove.

The one change is to the generator, and saves a phone nothing. Batches were rejected above because they delayed sends, which now have a thread of their own (`load-generator.md`). Two
alternated runs each; the machine's speed drifted, so the relays' CPU time of the same run is the reference:

| Variant | Device CPU, s | Divided by the relays' | Poll to delivered p50, ms |
| --- | --- | --- | --- |
| One thread | 46.0, 44.3 | 1.37, 1.41 | 549, 535 |
| Two threads | 44.8, 43.4 | 1.45, 1.47 | 540, 528 |
| Two threads, and the poll thread wakes at most every 10 ms | 41.7, 44.0 | 1.38, 1.37 | 563, 561 |

So the batches gain about 6%, which pays for the second thread. The machine's cores were never idle, so a wake-up was cheaper than on a quiet one.
Not built: reading the devices' sockets without wake-ups, by kernel timestamps, and sharing their ports. Sockets are about 2% of the profile.

### What was added since 5404910

At full size on a quiet machine, 5c0ba3c6 took 299 s against 225, in one run each. **The target is missed by a factor of 1.9.** Side by side on a busy machine, with 6,000 devices and
no LTO, the ratio was 1.16. These are samples of the window, in percent of 5404910's total:

| Code | 5404910 | 5c0ba3c6 |
| --- | --- | --- |
| Edwards arithmetic | 10.8 | 15.4 |
| B-trees, `memcmp` and the store's tables | 4.8 | 8.6 |
| The allocator and `alloc` | 11.1 | 14.3 |
| Client, delivery and routing | 7.7 | 10.5 |
| `core`, Tokio and `futures` | 16.8 | 19.7 |

So the redesign added no large item, but more records per poll and per delivery, and a point decompression for each one that holds a mailbox's keys. The candidates, by their share of a call graph
with the window's backlog, none of which I built:

| Share, % | Candidate | Obstacle |
| --- | --- | --- |
| 2.2 | `deserialize_trusted` decompresses the root key of every stored secret, route and peer | It turns a damaged record into an error in place of a panic. Blinding would have to return errors |
| 2.0 | `load_plans` runs again in `check_staleness` and `may_have_unknown_holders` | The plans depend on the directory and the time |
| 1.3 | `Certificate::from_mailbox` blinds the same key for each route and seal | Needs a cache per mailbox |
| 1.3 | `get_overlap` takes the router's lock and both clocks for each relay of each request | A privacy test depends on the fresh time |
| 1.2 | `save_polled_operators` writes after a round | |
| about 4 | The memory store allocates each key that it looks up, and compares table names | Helps only the generator |

Together they are an eighth. The rest of the gap needs fewer fetches, sessions and new channels in the window.

## The store, the encoding and the allocator

A call graph of the window (`rollover-window.toml --scale 0.125`, 1789a827, no LTO, a busy machine) was as flat as before: X25519 9%, the allocator 9%, Ed25519
signing and blinding 7.5%, typed table accesses 12% inclusive, and the kernel 13%. The devices' sockets and queues were about 8%, and removing a wake-up per datagram would save at most 2.

Each comparison is **one** run per variant at `--scale 0.1`, side by side on the same eight cores. The relays' CPU time of the same run shows the noise.

| Change | Gain by itself | Helps a phone |
| --- | --- | --- |
| The memory store is one hash table with one allocation per record | At most 5%, its share of the profile | No |
| `encode_value` allocates the exact length. It reserved 1 KiB for every key and value, and `Zeroizing` overwrote all of it | Not separated | Yes |
| A root key that was just read is not decompressed again | At most 2.2%, likewise | Yes |
| A worker reuses its lag histograms | At most 0.4%, likewise | No |
| These four together | 40.5 to 37.3 s, while the relays went from 35.7 to 34.2 s. So 4 to 8% | |
| A worker's allocator purges after 60 s and not 1 s | 37.0 to 35.7 s, with the relays at 33.5 and 33.8 s. Page faults in the window fell from 23,200 to 2,900, for 5% more memory | No |
| The poll thread has `nice` +5 | Not measured. It saves no CPU time: at full size, relays had waited 2.5 s for a core per CPU second | No |

| Not adopted | Result |
| --- | --- |
| The same purge delay for relays | Their faults fell only from 17,600 to 14,300, and their CPU time not at all. At this size they fault because they grow |
| `experiments/block-cache.patch` for the devices' threads | 37.3 to 36.3 s, with the relays at 34.2 and 34.7 s. As for relays, that does not justify an allocator's unsafe code |

A profile with 900 relays on eight cores failed, because the relays saturated them at the rollover. In two flat profiles of the full-size run, clearing new pages
had 3 to 5% of the poll threads' samples, and `irqentry_exit`, which includes both faults and interrupts, had 4.5 and 14%.

**The target of 0.70 is still missed**, and 5404910 was not run again. What remains in the way is the number of channels, signatures, sessions and datagrams of a poll, since no other item
exceeds 3%. Not tried: a profile-guided build that is trained on a rollover.
