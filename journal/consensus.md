# Consensus: the voting gate, snapshots and key generation

All figures are from the development profile on loopback, on a 32-vCPU machine with other load. An option without a figure was
rejected by reasoning and not built.

## The voting gate

**Problem.** Simplex votes from its first view and trusts its journal. A validator cannot tell from its own files that they are a
restored backup, so it could vote twice in a view. A prototype showed the other half: with an empty disk and pruned peers, it stayed at
height 0 and kept voting.

| Option | Outcome |
| --- | --- |
| Start the engine only after a new finalization is seen | Worked in the prototype for one validator. It deadlocks when all restart, or when one is dead and another restarts. |
| A clean-shutdown marker or a boot counter | A backup contains them too. |
| Drop outgoing votes | Wrong: Simplex counts its own vote in the certificates that it assembles and sends. |
| Refuse in the signature scheme's `sign` | Chosen. The engine follows the chain while it abstains, and the gate can close again when execution lags. |

A vote in view v needs a certificate of v − 1, whose signers held one of v − 2. So no earlier process voted above the quorum's highest
certified view plus 2. A validator that is behind abstains through that view. If the chain stalls for 10 s, the committee needs it,
and it falls back on its journal and on its own signed votes, which the peers return. A validator whose disk is within two views of the
quorum uses that fallback at once, which is what makes a restart of all validators fast. The fallback cannot see a lost vote that no
responding peer remembers, so it [casts only the votes that progress needs](bugs/old-disk-votes-twice.md). Such a validator is one of the f faults, and cannot fork the chain alone.

**A trap in the chosen option**, found by reading the voter: it journals only the first attempt at a nullify vote. If the gate refuses
that attempt and allows the retry, the vote is never journalled. After another restart of everyone, honest validators could finalize a view that
they had nullified. The gate therefore appends such views to a file of its own before it signs.

**Result.** 40 random faults in 270 s under a stream of grants: SIGKILL of one, two or all four, an erased disk alone or during a
restart of all, and two paused at once. All four were voting and had certified two more blocks after 0.2 to 6.4 s. There was no fork or
conflicting vote, and 271 grants were each paid once.

## Execution after finality

Executing a block before voting would put a state root in its header, but needs speculative state and puts audit verification inside the
view timeout. Blocks are instead ordered as bytes, and an invalid transaction has no effect. A validator that is more than 8 blocks behind
stops voting, so ordering cannot outrun a quorum's execution. A validator whose state diverged could not contribute to the state
certificate, which the disk test uses as its check of a restored snapshot.

The prototype used marshal's `Deferred`, which verifies after the notarize vote and needs the same verdict everywhere. A check of the
timestamp against the local clock does not give that, so the product uses `Inline`.

## Snapshots

QMDB's state sync never caught up from an old directory in the prototype, and is marked alpha. The ledger's lasting state is a few megabytes,
so it stays in memory, and is durable as one snapshot plus the later blocks. Snapshots are at fixed heights, so that f + 1 equal hashes
authenticate one. The trigger for a download is "behind, and no block applied for a second" and not arithmetic on the peers' retention. That also
covers a damaged snapshot and a long partition without a restart.

## Key generation

commonware's bootstrap engine runs a temporary chain so that it can finish without some founders, whose shares it then reveals. It took 4 s for
four validators in the prototype. We refuse revealed shares, so all founders must be present anyway. The same library's dealer and player, over four
rounds of TLS messages that end with a comparison of outputs, take 0.28 s and need no storage.
