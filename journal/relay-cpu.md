# Server CPU per message and per poll

This is the first study. [message-cost.md](message-cost.md) continues it for messages.

## Problem

The targets are 4,000 delivered messages per server core-second (250 µs) and 385 µs for an empty poll on a new
connection. **Both are missed**: about 400 messages (2.5 ms) and 900 µs.

## Roofline

| Work per message in `capacity` | Count | Batched, µs | One at a time, µs |
| --- | --- | --- | --- |
| RSA verifications (five puts and a spare) | 6 | 120 | 120 |
| Ed25519 verifications (manifests, tombstones, receipts) | 16 | 290 | 610 |
| Key agreements (many sender and recipient pairs are new) | about 5 | 125 | 125 |
| Store cycles | 6 | 100 | 1,200 |
| Cells received by relays | about 55 | 70 | 1,600 to 3,400 |

Perfect batching would allow about 1,400 messages per core-second, so 4,000 needs fewer public-key operations, which
is a change to tokens and receipts. An empty poll is a TLS handshake (82 µs) and about 12 process wake-ups at 60 µs
on five relays, so the measured figure is near what this path costs on a virtual machine.

The relays' profile is flat: 45% kernel (22% context switches and wake-ups), 13% Ed25519, 8% Tokio, 5% allocator,
3% X25519, 3% RSA. The fsync threads have 12% of the samples. The simulated devices, at 3 ms per message, saturate
before the relays, which stay below half a core each. Batches therefore stay small: under three writes per commit.

## Measurements

A quiet 32-vCPU AMD EPYC virtual machine, `gullwing-bench capacity --window 1024` for 5 or 6 s, variants alternated,
median (range) of three runs. The waits for the last deliveries and deletions were cut to 4 s and under 1 s. These
runs thus omit the CPU of erasing spare copies, count them as violations, and serve only to compare variants.

| Variant | Messages per core-second | At half rate | Saved p99 at half rate, ms | Empty poll, µs |
| --- | --- | --- | --- | --- |
| A: replies combined only within one iteration | 419 (415-419) | 198 (195-200) | 33 (31-36) | 961 (876-985) |
| B: A, and the middle holds replies (**chosen**) | 433 (428-453) | 205 (204-211) | 36 (28-41) | 882 (874-918) |
| C: B, and a busy event loop runs every 2 ms | 482 (465-513) | 242 (222-266) | 37 (22-48) | 1,055 (1,054-1,113) |
| D: C with dalek's AVX-512 backend | 484 (480-487) | 252 (247-256) | 35 (33-36) | 1,106 (1,075-1,182) |

A second series used a later client, which sends a spare put:

| Variant | Messages per core-second | At half rate | Saved p99 at half rate, ms | Empty poll, µs |
| --- | --- | --- | --- | --- |
| B (**chosen**) | 393 (378-412) | 169 (169-187) | 13 (12-15) | 924 (871-987) |
| E: B, and commits start 5 ms apart | 414 (406-460) | 206 (186-214) | 76 (16-160) | 881 (845-936) |
| F: E, and a busy thread wakes every 2 ms | 503 (462-504) | 223 (189-273) | 23 (22-30) | 1,027 (1,011-1,107) |

B gains 3% per message. Its gain per poll is within the noise, but it turns three cells to the phone into one.
C and F gain 11% and 21% per message, and cost 17% to 20% per poll, which is most of a real network's load. Neither
was measured through a rollover. E's gain at saturation is within the noise, and it adds 4 ms to the median send.
C, E and F are in `experiments/` as `event-loop-pacing.patch`, `commit-interval.patch` and `wake-up-moderation.patch`,
which apply to commit d3ab245. D is `--cfg curve25519_dalek_backend="avx512"`.
A later design of F, with intervals that depend on the traffic, is in [poll-cpu.md](poll-cpu.md).

Every variant has HPKE on AWS-LC's X25519 and TLS with X25519 only. These two were not measured by themselves. They
followed a device profile in which the `hpke` crate's X25519 had 48% and an unused P-384 key share 4%.

## Wrong guesses

- That cryptography would dominate. It is a fifth, which is why AVX-512 shows nothing.
- That an event loop that drains its input batches by itself. It does only when its core is saturated. At under half
  the rate the relays used 10 cores, against 11 at the full rate.
- That confining the servers to few cores would force large batches. One run on three cores of a busy machine gave 490.

## Not tried

Another allocator; RSA exponent 3; a receipt that also serves as the tombstone; fsync without a second thread.
