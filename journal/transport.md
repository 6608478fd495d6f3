# Cells, channels and the seams for testing

## Problem

A phone reconnects about a hundred times a day, relays restart, and links between relays may drop cells. A circuit
must add no round trip in any of these cases. The same client and relay code also has to run in the binary, under
injected faults, and in a deterministic simulator.

## Circuit state

| Option | Cost | Outcome |
| --- | --- | --- |
| The first cell carries the encapsulations, later cells a short id (the starting design) | A lost first cell, an eviction or a restart needs an error and a retry: 250 ms at the workloads' round trips | Not built |
| A new encapsulation in every request | 81 µs at each of four relays per poll, against a budget of 385 µs for the whole poll | Not built |
| Encrypted tickets, as in TLS resumption | A ticket key to rotate, and the first cell is still special | Not built |
| Every request repeats the 32-byte encapsulation as the channel's id | 64 bytes per cell | Chosen |

With the last option a relay's channel table is only a cache, so circuits outlive connections at no further cost.
A replayed request can recreate a channel, so responses cannot use a counter as their nonce and carry 12 random bytes.

The first choice of the smallest request length, 208 bytes, missed fitting six fetches in a cell by one byte. A packing
test found it.

## Signature verification

Ed25519 libraries differ between single and batch verification on crafted signatures. A relay that accepted a receipt in
a batch could then fail its audit. ZIP 215 defines one rule for both, so every verification uses `ed25519-zebra`.

## Seams

Sans-IO state machines for every role would have meant explicit states for hedging, paging and failover. Async code
over three traits (`Clock`, `Network`, `Disk`) on Tokio's paused time gives the simulator the same control. The price is
a discipline (no hash map iteration order, no threads in role logic) and Tokio's unstable scheduler seed.

There are two network seams on purpose. The load generator replaces the byte streams below TLS, so that handshakes pay
the injected delay and are counted in the bytes. The simulator replaces whole links, so that it can lose and reorder
single cells and skip the handshakes' CPU time.

commonware's generic types take about two minutes to compile in release mode. `gullwing-consensus` therefore depends on
no other crate of the workspace and has a non-generic interface, so a change elsewhere never rebuilds it.
