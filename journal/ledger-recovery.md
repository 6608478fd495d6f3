# Recovering the ledger with a new group key

## Problem

Two of four validators lost, or restored from before a resharing, stopped the ledger for good. [The bug entry](bugs/two-old-shares-stop-ledger.md) proves that the key
cannot survive that. At 5% churn an hour, a frozen preference list of 14 has five live relays after about 20 hours, so messages stop too.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the quorum is named | A vote, which the directory certifies | `network.toml`: existing networks need the vote anyway, and a second source changes the network id's format |
| How an offline client learns the quorum and committee | The recovery opens one directory of the old key: its content hash is split into signers and the rest | A separate certificate per change needs its own signing, storage and restart rules. The whole last directory is up to 1.2 MB per recovery |
| What shows that the ledger has stopped | The verifier's own directory and clock | A time in the certificate: its signers choose it. So the check is outside signature verification, at the two points that install a directory |
| A client has a later version than the basis | Accept if the signers are equal | Refusing strands everyone who got a last version from a lost validator. Always accepting lets a replaced quorum recover for ever |
| Two recoveries of one key | The first that a verifier sees stays. Members' tools refuse a second | Letting the later win keeps the seized identities and the old quorum powerful after the recovery |
| The old key signs later | Ignored after a known recovery | Treating it as proof of a false recovery lets two seized shares and one leaked one undo a real recovery |
| When validators endorse | After the approvals, in a second session | Endorsing first needs a way to withdraw, and one validator that withdraws while the other completes gives both chains a quorum. Not stopping at the endorsement has the same gap |
| Which state | The newest that f + 1 former validators have | The newest of one validator cannot be verified. The start of the term loses grants, claims and votes |
| When the restart block is applied | Before the approval | On the new chain, its evidence would be under the old key, and every later restart would need to know which key applies |
| How the first handover is certified | With the new key, in the second session | The state contains the approvals, so operators with different approval files would start different chains. The session picks one set, and it is stored before any use |

Any f + 1 validators include one that applied each certified block, because certifying takes 2f + 1. The preparation compares the selected height with every participant's
watermark, so it loses blocks only with `--height`.

## Found on the way

- `UpdateCache` had no start time at a change of the settings or at a restart. Until the next change of a relay or issuer, every served update repeated the settings, and after a
  restart it was the whole directory. `ordinary_updates_do_not_grow_after_an_adoption_or_a_recovery` covers it.
- A client must not reject a guard whose greeting has a suffix of the new key, or it finds no guard. The test of that passed without the exception, which exposed another bug: the
  rejection of a guard with an invalid suffix or segment was an argument of `tracing::debug!`, and so ran only with debug logging. Such a guard was replaced only after a second request.
- The certificate of directory format 2 omits the new field. Without a separate statement, anyone could have attached a quorum to an old directory.
- A validator's own ledger client knew only the directory of the term's start, which is up to 7 days old. It would have accepted a recovery while its ledger ran.
- A client's cache of verified versions is keyed by the version number. A refused recovery would have hidden the valid version with that number.

## Not tried

A recovery between separate machines, with more than four validators, or with a state of thousands of relays. The members' check of the request id is a human step that no test covers.
