# Credit

## Problem

A preimage proves delivery, but one person can be sender, recipient and relay. Payment must not reward that, and must not
put a committee on the send path.

## Options rejected on paper

The figures come from Monte Carlo models and a microbenchmark. None of these was built.

| Problem | Option | Why not |
| --- | --- | --- |
| Invented traffic | Rewards from inflation or a fixed pool | Messages to oneself earn them. |
| Token spent twice | Global spent set | Records every message, and puts a committee on the send path. |
| | Tokens bound to a relay or mailbox at issue | The issuer joins the send path and sees when each account sends. |
| | Witness relays drawn per token | 10% dishonest relays own 3 of 5 witnesses for 0.9% of tokens, each spendable 300 times. |
| Fragment paid twice | Draw one winner among duplicates | A sender with 30 relays takes back 87% of its tokens from honest relays. |
| | Return unclaimed escrow to the issuer | The issuer then profits from voiding honest receipts. |
| | No cap at the leaf count | Unbiased for tiny relays (0.90 against 0.59 at 1,000 receipts), but one lucky receipt earns 922 units. |

## What the tests show

A coalition of 30 relays and an issuer, with real envelopes; the share of its escrow that it gets back at audit rate 1:

| Strategy | Return |
| --- | --- |
| Invent traffic | 0.9 |
| Issue three times the escrowed tokens | 0.9 |
| Spend each token six times | 0 |
| The same, and abandon five of six claims after the beacon | 0.9 |

At rate 1/4, the mean over all four buckets is no higher.

## Found while building

**Rounding.** With integer units, 0.9 of one receipt is 0, so a network that carried one message paid nobody. Rounding up makes
a single receipt free. Carrying the remainder from claim to claim lets a relay gain by its position in id order. The running
total now starts at an offset from the beacon, which is exact in expectation for every claim.

**Windows.** A deadline in calendar time expires during an outage of the validators. A deadline in blocks depends on the block
rate, which differs by orders of magnitude between a test and a deployment. A window is now a countdown from which each block
takes its time gap, up to an eighth of an epoch. On a fast calendar that could still close on a backlog of proofs, so a block
with a response takes nothing. The same rule for claims was dropped: all keys of an epoch must close together, so it would have
to pause every window, and many relays together could then postpone settlement indefinitely.

**Replays.** Nonces need state that a wiped relay lacks, and expiry times break when the calendar jumps. Most actions are
idempotent instead: escrow is raised *to* a total, and a claim or a registration can exist once. Only address changes and
reachability votes have a sequence.

**Liveness.** A heartbeat transaction every 15 s from 3,000 relays would be 200 a second, and an outage of the validators would
expire them all. Validators instead publish only changes of their own votes, which never expire.

## Small sponsors

One audit rate served all keys of an epoch, and a claim was paid at most its leaf count. A sponsor with 400 users gives each
relay about 125 receipts per key. At 1/1024 one in nine of those claims has a sampled leaf, worth 922 units and capped at 125, so a
receipt earned about 0.1.

| Option | Result |
| --- | --- |
| Only remove the cap | The first plan, and not enough. The total is also limited by the key's escrow. With 24 sampled tokens that still loses 8% by calculation, and a key of 100 tokens loses 90%. |
| Pay the excess from the treasury | Unbiased, but an issuer that signs beyond its escrow would then be paid by everyone. |
| At least 1,024 sampled tokens per key, whatever the budget | Written first. It overrides the founders' `audit_budget` on a small network. |
| No cap, and at least a 200th of the budget per key | Chosen. It adds at most 10,500 leaves per key, less than the spot checks of 1,000 claims. |

The cap had been kept so that no lucky receipt earns 922 units. Nobody can know the bucket when it claims, so luck has no expected
gain, and the coalition tests give the same returns without it.

Pay per receipt in 400 sampled settlements of each size, with 1,000 relays, a fleet's escrow in the epoch, and every escrowed token
delivered. That is the worst case, because unused escrow absorbs a sample above the mean.

| Tokens of the key | 3 | 100 | 2,100 | 25,000 | 34,000 | 1,080,000 | 10,000,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Pay (nominal 0.9) | 0.900 | 0.900 | 0.893 | 0.892 | 0.889 | 0.889 | 0.896 |

## One operator with all five indexes

Duplicates were found by token and index. One operator's five relays could each claim another index of one token, under five
manifests with five placement groups, and were paid 450 of 500 units. The state now keeps the token, a hash of the manifest and the
index of each bucket leaf, in the same 32 bytes.

- Failing the claims with a conflict would let any sender fail an honest relay's claim, and a restored phone would do it by accident.
  Only the token is void.
- The manifest's hash omits both signatures. A relay that found another valid encoding of one could otherwise void its peers' leaves.
