# Onion routing and the client's choice of relays

## Problem

A storage relay must see a mailbox address, and some relay must see the client's IP address. If one relay sees
both, or sees anything stable on the circuits of two addresses, it links Monday's mailbox to Tuesday's, or a
sender to a recipient. The protection has to fit 1 MB a day and add few round trips.

## Options rejected before any code

None of these was built. The figures come from models and small throwaway simulations.

| Problem | Option | Why not |
| --- | --- | --- |
| Hide the client from storage | Direct connection | The IP address links Monday and Tuesday. |
| | One proxy hop | A set of 5 relays fingerprints a mailbox, so a proxy that serves both parties learns who wrote to whom. |
| | Any relay as guard or middle, except the mailbox's candidates | The first draft. The exclusion itself leaks: a guard that drops circuits found the group after 9 circuits on 24 relays. One relay could also be the sender's middle and the recipient's guard. |
| | Mix network with cover traffic | Nym's defaults come to about 10 GB of upload a day. |
| Unlink adjacent days | Random delays only | The first draft. Two lists of 10 in 3,000 overlap 3.3% of the time, and three reconnections then isolate the pair. Disjoint operator classes remove the overlap. |
| | Rollover at a per-user offset | The offset is a fingerprint. |
| | One mailbox per contact by default | Multiplies polling, the main load, by about 15. |

The choice was two hops, a guard and a middle, from a class of operators that stores nothing in that epoch.

## Decisions made while building the client

**Middle samples are computed, guard samples are stored.** Storing five middles per address would put a disk write
before the first send to each contact each day. Ranking relays by a hash of a persistent secret, the address and the
relay gives the same sample after every restart with no write. The same ranking alone is wrong for guards: a relay
that joins would at once become the first guard of its share of all existing clients. So guards are listed
explicitly, and for middles a relay that joined after the address opened ranks last.

**The first guard sample is provisional.** A new client knows only the genesis directory. A sample that persisted
from it would make the founding relays everybody's guards for good, so it is drawn again, with the same ranking, from
the first certified directory.

**Growth doubles its interval.** A fixed rate either stalls a client whose bootstrap relays are gone or lets a censor
walk it through the class. With doubling from 0.5 s, three more guards come within 4 s and fewer than 20 in a day.

**Failure memory is per circuit.** One list of silent relays per client would save a round trip on the first send
to a second contact. But a middle could then make a chosen storage relay look silent, and recognize the client on
another address by that relay's absence. Only a guard's own link can mark it failed for the whole client. The relay
part of the round-trip estimate is per circuit for the same reason.

**The first two guards are the last choice as middles.** A hedge sends one request on two paths within a second.
Without this rule, one operator could be the guard of the first and the middle of the second.

**A message is sealed only once a guard is connected.** A token can appear under one address only, so each new epoch
costs a pending message a new token. Sealing first, as first planned, would have cost an offline phone a token
per pending envelope per day for fragments that never left it.

**The clock is the median of one guard per class.** Classes have disjoint operators, so the four samples are
independent without any further selection. A first version failed a send for good when the device clock was more than
a token lifetime ahead, because its tokens looked expired before any guard had been asked. A test with a clock 14 days
ahead found it.
