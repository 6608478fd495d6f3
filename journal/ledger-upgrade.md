# Changing the rules of a running ledger

## Problem

A validator's durable state is a snapshot, taken every 64 blocks, and the blocks after it. A new build that applies new rules to those
blocks reaches another state than the one that was certified, and two validators whose snapshots differ reach different states. Blocks
carry no state hash, so nobody would notice until signatures stopped combining.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Migrate the snapshot, and replay under the new rules | The fork above. |
| An activation height or date in the binary | Each network has its own heights, and upgrades when it likes. |
| Activation by a quorum vote | Needs a transaction that the old rules accept, and leaves the holes open until someone votes. |
| Each block names its rules | Chosen. An old block names none. The first block of a new leader switches every validator at the same height. |

An old validator refuses to vote for such a block, but would apply a finalized one as empty. The validators' handshake therefore has to
keep the two builds apart.

## Keeping hashes

The network id is a hash of the genesis, which contains directory version 0, and a cached directory is verified by its hash. The
directory's new `Settings` are encoded in neither while they have their default value.

## Test

`history-v1.bin` was written by the released code. It has every block and three snapshots of a history that breaks each new rule. The new
code must reach the same directory after each block, and the same state from the genesis as from each snapshot.
