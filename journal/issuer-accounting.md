# Issuer accounting

These choices were made by arithmetic and by argument; the rejected options were not built.

## Debiting a retry once

Cells are lost and requests are retried end to end, also after either side has restarted.

1. *A client-chosen request id* needs the blinded tokens stored or hashed anyway, or one id buys unlimited signatures.
2. *A hash of the request* charges again when a client regroups its tokens.
3. *A hash per blinded token.* Chosen. RSA signing is deterministic, so a repeat yields no second token, and no response is stored.

At 250 million tokens a day, 16-byte hashes for a key's 7 epochs would take 28 GB. The digest is therefore 8 bytes, keyed
so that collisions cannot be searched for, and only two generations of 2^22 per key are in memory. Earlier ones are
[on disk](bugs/late-retry-is-debited-twice.md).

## How far escrow runs ahead

This was the rule before [refunds](escrow-refunds.md).

Unused escrow goes to the treasury, so the reserve that covers a validator outage is also lost each epoch. Doubling the
escrow at each top-up would forfeit up to half. A reserve of 1/8 of what the key has signed forfeits at most 11%, and
covers 1.5 to 3 hours by the end of a day, but less early in one. The floor of 20,000 tokens covers a small network's bursts. The limit of 1/16 of the balance
keeps that floor from consuming a small sponsor's balance in its first epoch.

## Signing on all cores

No executor trait was needed. Each request is a tokio task, so the multi-thread runtime of the binary signs on every
worker, and the simulator's current-thread runtime signs in a deterministic order. A semaphore with one permit per worker
keeps waiting requests out of the scheduler's queue, where they would delay the replies to link probes.

## An old or empty disk

Quotas were in `vouchers/` and their use in `state/`, so losing `state/` gave every voucher its quota again. The first and the last
of these options were built.

| Option | Assessment |
| --- | --- |
| Keep the journal beside the vouchers | Exact for a lost or old `state/`. It does nothing when the whole disk is old. |
| Keep every voucher's count on the ledger | Exact, but 48 MB of state at four million vouchers, in every snapshot. |
| Commit a counter on the ledger before each signature | Issuance would stop with the validators, and the ledger would show the time of each redemption. |
| Infer the loss from the escrow | Detects nothing below one reserve, which is 20,000 tokens. |
| An encrypted total on the ledger every 30 s | Gives the number of missing debits, but not their vouchers. |

Charging that number to every voucher for good would tell honest holders that their voucher is exhausted, and clients store that
answer. The tokens are withheld with a retriable refusal instead, until the sponsor restores the file or writes them off.

The issuer first refused to answer until it had seen the ledger. But a restart during an outage of the validators must still issue from
the reserve, so it gives up waiting after 3 s of failures.
