# Changing the committee

**Problem.** The committee was fixed at founding. A lost validator used up the fault tolerance for ever, three shares leaked over any number of years
forged directories, and three wiped validators never recovered. An option without a figure was rejected by reasoning and not built.

## One chain or one per term

| Option | Outcome |
| --- | --- |
| commonware's glue crate, which orchestrates resharing | It is marked alpha, with no promise about stored formats. |
| Consensus epochs on one chain | The archive was configured as one endless epoch, and the voting gate, the evidence and the snapshot floor all compare plain view numbers. A new member would also have to follow a chain on which it has no share. |
| A new chain for each term, started from a signed state | Chosen. The engine hardly changed, and a released data directory is simply term 0. The group key never changes, so one signature brings a validator forward by any number of terms. |

The price is that the engine restarts. On loopback the new chain votes 0.25 s after the handover. In one of three timed resharings two validators
connected 0.4 and 0.8 s late, and the following resharing took 4.3 s instead of 0.3 to 0.6 s, which matches one view timeout of 4 s.

The first plan stopped the old chain at its last block. A member that had missed that block's certificate might then never get it, and the handover needs
its signature. So the chain continues with blocks that have no effect until the handover is signed. Beacons are signed from applied state only, so those
blocks reveal nothing.

## Revealed shares

The library finishes without an absent player by publishing its share. With four validators, one partitioned and one dishonest, the dishonest one then
knows two shares, and one honest vote completes each of two conflicting certificates.

| Option | Outcome |
| --- | --- |
| Allow up to f revealed shares | A partition could cost a fork. |
| Leave the absent player out | The result is 3 of 3. One more loss, or a dishonest member, ends the key. |
| The library's non-interactive scheme with encrypted dealings | It needs no player to be present, but is alpha. Its dealings are public and encrypted to lasting keys, so those would have to rotate too. |
| Require every player | Chosen. A missing or dishonest player delays the change and nothing else, and a quorum can vote it out. |

The ledger orders the dealers' logs without verifying them, so it needs no commonware code, which phones would link. Each player verifies them and confirms the
hash of its result.

A player keeps only the first dealing of each dealer. If a second replaced it, a dealer could publish the log of the first and fail every round. A dealer therefore
stores its random seed, so that it repeats the same dealings after a crash.

## Lost state

Snapshots used to be authenticated by f + 1 equal offers, which one survivor cannot make. A quorum now signs each. That exposed the other half: three wiped validators are a
quorum, and would start a second history from the first block. Each now writes its applied height beside its keys before it signs anything at that height, which costs one
`fdatasync` per block. Writing it once a second would have let a published beacon be forgotten.

If nobody has the last blocks, the operators must agree to lose them. Continuing with the old counters would reuse beacon rounds whose values are public, and clients would refuse
the repeated directory versions. A fixed increment fails on a second restart from the same backup, so the counters jump to the time in milliseconds.

## Results

Six one-core virtual machines ran validators, with 20 ms added to each packet and 1,000 disk operations a second. A seventh ran 24 relays, an issuer and two clients, with
10-second epochs. For 450 s a script replaced the oldest member as soon as the last change was complete. Meanwhile there were 11 power losses of one validator and 3 of all, 17
partitions, 5 pauses, and 6 restores of one validator's older data directory.

| Measure | Result |
| --- | --- |
| Changes | 49, and one more resharing that no vote started, shortly after a restore |
| Time for one, votes included | 1.9 to 40 s, median 7.0 s. The slowest overlapped three partitions and a power loss of all. |
| Longest time without a new certificate | 17 s |
| Heights whose digest was compared between validators | 835 of 837, all equal |
| Messages saved and received once | 231 of 231 |
| Receipts paid | 1,155 of 1,155, with a constant supply |

## Mistakes

A validator refused its own dealing, because its list of peers left itself out. The simulation does not include that layer, and the first test with real processes found it.

A ledger call that had failed waited for its search among the relays, for up to 20 s, although the validators were back after one. An issuer with 2-second epochs then had no
key. The call now keeps asking the validators during the search.

Finding the committee through relays looked complete until the documentation had to state its limit: an issuer kept no directory, and the relays of the genesis do not last. Hence
`network.directory`.
