# Audit

## Problem

A fleet day has 1.2 billion receipts of 701 bytes. The ledger can verify about a thousandth of them, and must still catch
padding and a fragment that two relays claim.

## Options rejected on paper

| Option | Why not |
| --- | --- |
| Independent samples per claim, and pay by leaf count | Two samples of 128 in 400,000 meet a given duplicate with probability 1e-7. Thirty colluding relays earn 27 times their cost (Monte Carlo model). |
| Randomness from a block hash, commit and reveal, or the consensus engine's VRF | A leader or the last revealer can bias it or see it early. |
| One Merkle path per opened leaf | 19 siblings double each leaf: 1.8 GB against a limit of 1 GB. A pruned trie in preorder costs 943 MB, of which the leaves are 889 MB. |
| One response per claim | At rate 1 it can exceed a block. Each part of 256 leaves repeats the bucket's path, so parts verify alone, in any order and in parallel. |

## An honest claim must not fail

One bad leaf voids a claim, so the relay must be able to open every leaf two epochs after it committed.

- Keeping only the leaf hashes (29 MB) reproduces the root, but cannot open a record that was damaged since. At rate 1 every
  record is opened. The worker therefore copies the log, which takes 0.5 to 0.6 s of the build.
- The first copy left zeros for an unreadable record and preferred the log. Simulation seed 289 failed an honest claim: a
  record was unreadable at claim time and readable at audit time, so the trie grew by a leaf. The copy now has a checksummed
  marker for an excluded record, and takes precedence.
- A response names its challenge and root. If either is wrong, the ledger rejects the transaction and does not fail the claim,
  so misinforming a relay achieves nothing.

## Measuring a fleet day

Signing 1.2 billion receipts is out of reach, and a benchmark without signatures would measure nothing. The benchmark computes
the beacon in advance and creates only the leaves that it opens. Their token ids must fall in the bucket, which takes 240
million candidate keys: about 2,000 core-seconds by ordinary key generation. Consecutive multiples of the base point with
batched compression brought all preparation to 50 s.

Every full run, on 32 vCPUs shared with other work:

| Run | Load average | Claim build | Peak memory | First claim to payment | Whole command |
| --- | --- | --- | --- | --- | --- |
| 1 | 68 to 121 | 1.84 s | 101 MB | 67 s | 239 s |
| 2, reading the copy first | 56 to 136 | 2.37 s | 103 MB | 100 s | 302 s |
| 3, with the changes below | 56 to 76 | 2.03 s | 109 MB | 67 s | 144 s |

The build's target is 2 s, so two of three runs miss it. None ran on an idle machine.

- Storing the trie's child indexes apart from its commitments took 400,000 insertions and their hashing from 0.92–0.96 s to
  0.51–0.55 s. The versions ran one after the other under varying load.
- Provisioning 3,000 relay directories took about 85 s of fsyncs. Those relays now exist only as keys.
