# CPU time of storage relays

## Problem

Storage relays took [two thirds](cost-by-role.md) of a message's server CPU, and a third of that for 15 Ed25519
verifications. The goal was to halve their cost. **It fell by about a quarter.** A full store also took over 10 s to open.

All figures are from reserved cores of a machine with AVX-512 IFMA and a load average of 60 to 170. Identical code
varied by 15%, and an X25519 agreement took about 35 µs instead of 25.

## Result

Three alternated runs of `gullwing-bench capacity --deletion-timeout-s 0 --duration-s 5 --mailbox-count 4000
--max-message-count 16000 --poll-count 50 --server-core-count 3` on eight cores:

| Build | Messages per core-second | Mean gain over the previous row | At half the rate |
| --- | --- | --- | --- |
| 9949aee | 677, 569, 591 | | 376, 332, 340 |
| Unchecked tombstones, and one slot read per acknowledgement | 653, 627, 688 | 7%, within the noise | 387, 346, 399 |
| Also IFMA verification | 749, 696, 704 | 9% | 433, 409, 418 |

One profile of the storage relays each, in µs per message. The second also has the [compact fragments](compact-fragments.md).

| Part | Before | After |
| --- | --- | --- |
| Ed25519 | 450 | 138 |
| X25519 | 131 | 121 |
| RSA, hashes and AES-GCM | 124 | 119 |
| Store and its system calls | 150 | 159 |
| Allocator and copies | 107 | 118 |
| The rest, with no function above 14 | 206 | 211 |
| Total | 1,168 | 866 |

## Unchecked tombstones

An acknowledgement arrives on a channel that the mailbox key has signed, so the tombstone's signature proves nothing new
to that relay. Skipping it leaves 10 verifications per message. Peers still verify before they erase.

[This was rejected before](message-cost.md#rejected): a recipient could erase some copies with a signature that the other
holders refuse, and that defect could never be repaired. Now the record says that it is unchecked. A repair of that token
checks it and, if it is invalid, restores the fragment. A second deletion is verified, so the cycle cannot repeat.

What a dishonest recipient still gets for a token:

- One repair per member, and another after that member's restart. A sender that omits puts could already cause n − k.
- Tombstone digests that never match. Different valid signatures already had that effect, but now a holder also
  verifies the invalid one whenever it fetches that range.
- A failed audit of an honest holder, if the deletion falls between the probe and the term of a random token. That
  would have to happen twice in a row for two operators, and then only rebuilds the holder's indexes elsewhere. Not tested.

Verifying a tombstone when it is first offered to a peer was not built. It would not restore the fragment, and the
tombstone is in the digest long before that.

## IFMA verification by default, withdrawn

The library was off because it is rated alpha and decided about every signature. It now sees only manifests and receipts.

| If it wrongly accepts | Consequence |
| --- | --- |
| A manifest | Whoever has seen a token can occupy it at that relay, so the sender needs another relay |
| A manifest or a receipt | The relay's claim can fail its audit, which uses the portable library |

It sees no secret, and what it rejects is verified again. A panic or memory error would still affect the whole relay. The two
data-dependent pointer computations that were found in its AVX-512 backend each follow a bounds assertion; that is a reading,
not an audit. Its version is pinned. It agreed with the portable library on 100,000 random batches, each valid and with
one changed byte (`agrees_with_the_portable_verifier_on_random_batches`). Random inputs would not find a rare carry error.

It was the default from 6a7c773, and is off again. Anyone can send a relay input for this library, a panic would stop every
relay with IFMA at once, and a wrong acceptance would cost an honest relay its pay. That is too much for 9% on some processors.
The second profile above has it on.

## Opening a full store

[cold-start.md](cold-start.md) continues this section.

Seconds until `/health` on one core, with 3 million fragments and tombstones, including 2.1 s for silent peers:

| Build | Cold cache | User and kernel CPU of those | Warm cache |
| --- | --- | --- | --- |
| 9949aee | 17.8, 13.7, 18.2, 16.0, 20.9 | 4.7 to 6.3; 5.3 to 13.5 | 8.7 |
| Slots are read with `RWF_DONTCACHE` | 10.6, 10.9, 11.0, 10.7 | 6.0 to 6.1; 2.4 to 2.7 | 9.0 |
| Also stored fingerprints and batched table insertions | 11.1, 9.9, 9.7 | 4.0 to 4.4; 2.8 to 4.2 | 6.3, 6.7 |

The kernel time was in the first copy from each new page of the cache, probably because the host has to map it. A kernel
without the flag keeps that cost. The price is that the first fetch of a fragment after a reboot reads the disk.

The last two changes were measured together. In the profiles, SHA-256 fell by 0.5 s and the insertions by about as much. A
tombstone record grew from 128 to 136 bytes.

| Attempt | Result |
| --- | --- |
| Reads of 1,024 or 2,048 slots instead of 256 | 3.4 to 4.3 s of CPU for the file, against 3.7 to 4.1 |
| Inlining the writes to the hasher | No gain: the time moved to `memmove` |
| `O_DIRECT` | 0.9 s of CPU for the file, against 2.1. Not built: a warm start would read the disk too, and after a failed `fdatasync` recovery would see other bytes than later reads |

## Not built

- **Verifying receipts at the checkpoint**, in equations of 64. An estimated 3% at half the rate and nothing at
  saturation, where the puts' equations would shrink. A relay could no longer refuse an invalid receipt.
- **One signature for several tombstones** no longer saves a relay anything.
- **A MAC or a preimage for the manifest or the receipt.** Both must convince an audit, and the sender knows every secret
  that it could commit to.
- **One store operation for tombstone and receipt, and an arena for slot writes.** An estimated 1% to 2% each.

## Wrong guesses

- That RSA set up its key for each token. The key is parsed once, and the time is the multiplications and SHA-384.
- That IFMA would reach its 5 µs per signature. It took 14. A commit covers about 20 signatures, in one or more
  equations, and an equation has the fixed cost of five single verifications.
- That a warm restart would take 6.5 s. `full-store` on one core of an otherwise idle machine then gave 9.2 to 9.7 s, and 9.4 to
  10.3 s cold. Its warm start follows a start that bypassed the page cache, so it probably reads the disk too.
