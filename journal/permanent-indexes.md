# A permanent fragment index per operator

**It works on a new network, and ends five of the six known issues of repair that concern indexes. It is not adopted, because no existing network can upgrade to it yet.**
`experiments/permanent-indexes.patch` applies to 3487cfb9. A model wrote it, and no tester or reviewer has read it.

## Design

Relays compete for five indexes, and grants, reservations and the minority rule keep an operator at one. [Those cause most stalls](limits-of-repair.md). In the patch:

- The code has 16 shards. The ledger gives each operator the index that has the fewest relays in its phase, and a preference list has one relay per index.
- Any n distinct indexes save an envelope. A relay refuses a put of another index, and a helper takes every index from the directory, so a request cannot name one.
- **The manifest has one receipt hash of 32 bytes and 16 fragment hashes of 17,** salted with the address. A put and its 1,024-byte body keep their lengths.
- A receipt still names its fragment's index, so nullifiers are unchanged. The recipient signs at most n, and the ledger pays at most n per token.
- **Digests need no record of the holders.** All fragments of an envelope have one weight, a vector of 16 residues modulo n, so any n of them sum to zero. A surplus holder marks its fragment as spare.
- The manifest comes with one helper's term, which saves a round trip. A gap names the indexes that an envelope has.
- Of holders that retire together, the best-ranked stay until the envelope has n indexes without them.

| Rejected on paper | Why |
| --- | --- |
| Five receipt hashes and sixteen fragment hashes | They fit only below 128 bits. Receipt numbers would also depend on the order of arrival, so a restored recipient could void honest receipts |
| Unchanged receipts and nine indexes | A list would need two relays per index |
| A holder mask in each digest's weight | It must be stored and corrected |
| The hash of the operator as its index | Eight operators would often share indexes, and could choose theirs |

## Results

| Test that is expected to fail today | With the patch |
| --- | --- |
| `repairs_after_five_successive_holders_of_one_index_have_returned` | Passes |
| `a_retiring_holder_is_replaced_after_both_spare_relays_have_lost_other_indexes` | Its seed, 11545, passes. A seed's schedule changes with the code, so that shows little |
| `repairs_without_validators_after_half_of_the_members_leave_together` | Passes |
| `saves_within_seconds_although_four_of_ten_relays_have_just_fallen_silent` | Passes, in 1.2 s instead of 25.6 |
| `saves_on_five_relays_of_which_one_has_reserved_an_acknowledged_index` | Passes without the reservation, which cannot exist |
| `a_relay_that_conceals_its_fragment_obtains_no_second_index` | Passes: the relay gets its own index again |
| `two_colluding_operators_cannot_block_a_repair` | False grants cannot exist. Rewritten with two holders that withhold terms, **it still fails** |

**The simulator ran 658 seeds without a violation,** with its checks unchanged: 0 to 249, 10,000 to 10,199, 100,000 to 100,199, and eight that earlier builds had failed. They had 10,856 faults and 6,983 messages.
Earlier builds failed about six seeds in 10,000, so this shows no gross regression, and no improvement. Its lying member can now claim only its own index.

| One run each | Without | With |
| --- | --- | --- |
| Bytes of a phone's 62 sends in a day, by `bandwidth --relay-count 300` | 665,739 | 658,523 |
| Sealing and opening an envelope, least of 3,000 on an overloaded machine, µs | 375, 113 | 311, 89. The noise exceeds the work of 11 more shards |
| Encoding a served fragment at the last index, the same way, µs | 1.4 | 3.2 |
| A pending envelope in the sender's store, calculated, kB | 6.2 | 8.5 |
| `measure_repair`: seconds, and kB per fragment | 61 to 81, about 5, from the docs | 54 to 75, 5.2 to 5.9 |
| `measure_anti_entropy`: messages per group and minute, idle and busy | 70, 88, from the docs | 58, 76. Not traced |
| Lines under `src/` | | 657 added, 1,420 deleted |

**Operators share indexes from the 17th of a phase on.** This is the share of the sets of active operators that lack five indexes, calculated for balanced indexes. Sends then stay `pending`.

| Operators in the phase | 5 active | 6 | 7 | 8 |
| --- | --- | --- | --- | --- |
| Up to 16 | 0 | 0 | 0 | 0 |
| 20 | 20% | 1.8% | 0.07% | 0.001% |
| 32 | 31% | 4.9% | 0.4% | 0.02% |
| 100 | 45% | 14% | 3.7% | 0.8% |

## What failed

- **Departed relays became members although a better relay had their index.** The draw adds a relay that would be listed but for its departure, and had ignored its siblings. Polls were then incomplete.
  `a_poll_with_an_overdue_directory_is_incomplete_if_three_of_six_holders_may_be_beyond_the_list` showed it, and 496 simulator seeds did not. The patch has the fix.
- The first salt was the token. It became the address, because several tests sign one envelope's shards under other tokens.

| Tests | Failing | Cause |
| --- | --- | --- |
| Relay storage, 184 | 1 | A stored sample of the old format |
| Relay service, 63 | 2 | Not traced. They probably put one relay's index at another |
| Protocol, 56 | 2 | Old envelopes and vectors. Two more were adapted and not run again |
| Client, 991 | 8 | Six open old stores. Two depend on the draw, and fail without the patch too for most other network ids |
| Ledger, 137 | 17 | Eleven read old formats. **The four tests of coalitions** need more relays than the adapted fixture has, so they have not judged the new payment rule. Two are not traced |

After the last fix to the draw, only a tenth of the client's tests ran again. The end-to-end, validator and bench tests did not run, and Clippy reports one large enum variant.
Seventeen tests of grants, reservations and second fragments are deleted or replaced. The storage tests put each rank's own index, and count at most five.

## What is missing

**The upgrade from 0.4.0,** at an estimated 8 to 12 hours:

1. `RelayEntry` needs two encodings, because the network id and the certified directories hash the old one. The ledger needs new rules that assign the existing operators their indexes.
2. The draw must keep its old rule for the epochs before an activation epoch, or stored fragments lose their members.
3. Manifests need two encodings in puts, slots and the client's tables. The number of receipt hashes tells them apart. Other codings than 3 of 5 also change their shard length.
4. **An old manifest has no hash for indexes 5 to 15,** so its repair needs grants and the old digests for 8 epochs. The upgrading release would therefore delete nothing, and have both paths.

**Spare puts are off,** and their code remains. A middle sends a late put's own shard to a second relay, which would need the same index. They had lowered the [simulated p99](send-tail.md) from 873 to 786 ms.
One sixth fragment could replace all five, for about 530 bytes per send. Hedges need nothing: they go to the next listed relay.

Also open:

- A cryptographic review of the 136-bit hashes and of the shared preimage. A paid relay knows the other holders' preimage, so only the signature protects their receipts.
- A sum of digests misses a given loss with a probability of 2^-32 at n = 5, and up to 2^-16 at n = 4 (calculated). It also accepts five holders with four indexes. The scan after each departure lists everything.
- A returning holder now leaves a further distinct index, not a duplicate. Nothing erases the surplus, so more sets of k operators can pool an envelope's ciphertext.
- Lists are limited to 16 relays, and an operator with many relays displaces the small ones that share its index.
- Repair to 2n − k holders, against two operators that withhold terms, was not tried. With the patch it needs no further format, but the digest's modulus must follow an envelope's age.
