# Starting a full store after a crash

## Problem

A relay with 3 million fragments and as many tombstones should be healthy within 5 s on one core. It took 4.0 to 6.1 s after a
shutdown, which wrote an index file, and 9.2 s after a crash, which left none. The relay then read 4.4 GB, or 22 s of a disk with
200 MB/s. Each time includes 2.1 s of waiting for silent peers. [storage-cpu.md](storage-cpu.md#opening-a-full-store) has the earlier steps.

An index that survives a crash has two difficulties. It must not hide an acknowledged write. And it has a keyed hash of each
fragment's address, so an entry that outlived a deletion would let whoever seizes the relay test for an emptied mailbox.

## Options

| Option | Outcome |
| --- | --- |
| A faster scan, with `O_DIRECT` | Not built. The disk still sets the time |
| A periodic snapshot | Not built. It would describe deleted fragments until the next one |
| A snapshot without address hashes, or with 8 bits of them | Not built. A fetch would wait for the scan, and 8 bits identify a mailbox in a small network |
| An entry per slot, written with each commit | Not built. It doubles every commit's `fdatasync` |
| Entries for old fragments only, and a scan of all other slots | Not built. It suits the benchmark's store, but a real store's free slots are everywhere |
| **A summary per region of 256 slots, erased before the region is written** | Chosen |

The 512 most recently written regions have no summary, so puts and prompt deletions cost nothing more, and a store below 176 MB
has no index file while it runs. Deleting an old fragment costs a second `fdatasync`, and a later read of its region. That cost was
not measured under traffic. The file adds 2.8% to the slots.

## Measurements

Builds without link-time optimization, on one core of a machine with a load average of 95 to 300, and an empty page cache. The user time
of identical runs varied from 1.8 to 3.3 s, so the gains of the last two rows are read from profiles.

| Build | Seconds until healthy | User and kernel CPU, s | Read, MB |
| --- | --- | --- | --- |
| 22bcc0f after a crash | 10.4 | 4.0; 3.5 | 4,405 |
| 22bcc0f after a shutdown | 5.1, 5.9 | 2.2 to 3.0; 0.5 to 0.6 | 437 |
| Summaries, after a crash | 6.8, 7.9 | 2.3 to 3.1; 1.4 to 1.8 | 710 to 743 |
| Also uncached reads of the logs and the index, and one hash per token | 6.3, 7.2, 7.5 | 2.8 to 3.5; 0.8 to 1.0 | 730 to 741 |
| Also no tombstone lookup for a summarized fragment, at a load average of 300 | 7.8, 6.2, 10.0 | 2.9 to 3.3; 0.6 to 0.8 | 512 |
| The same at 150, with almost no wait for the core | 5.1, 5.5, 5.7, 5.1, 4.7 | 1.8 to 2.7; 0.4 to 0.6 | 512 |

The last two rows followed a kill of a relay that had written nothing since its last shutdown. A busy relay's crash adds the 176 MB of the rows above.

- Uncached reads cut the kernel's copies from 24% of the samples to 2%. In a virtual machine, the first use of a new cache page is slow.
- The lookups were 14%. They serve only a backup whose logs are newer than its slots, so the index file now records each log's
  length, and only later tombstones are looked up.
- What remains is cache misses in two hash tables (30%), three sorts (17%) and decoding.

## Wrong guess

That an index in slot order would load as fast as the old one, which was sorted by group and token. It needs one more sort, and is twice as long.
