# Issuer accounting

These choices were made by arithmetic and by argument; the rejected options were not built.

## Debiting a retry once

Cells are lost and requests are retried end to end, also after either side has restarted.

1. *A client-chosen request id* needs the blinded tokens stored or hashed anyway, or one id buys unlimited signatures.
2. *A hash of the request* charges again when a client regroups its tokens.
3. *A hash per blinded token.* Chosen. RSA signing is deterministic, so a repeat yields no second token, and no response is stored.

At 250 million tokens a day, 16-byte hashes for a key's 7 epochs would take 28 GB. The digest is therefore 8 bytes, keyed
so that collisions cannot be searched for, and only two generations of 2^22 are kept per key. With the whole fleet on one
issuer that is 24 to 48 minutes of retries. A later retry is debited again, which costs a client at most its unanswered batches.

## How far escrow runs ahead

Unused escrow goes to the treasury, so the reserve that covers a validator outage is also lost each epoch. Doubling the
escrow at each top-up would forfeit up to half. A reserve of 1/8 of what the key has signed forfeits at most 11%, and
covers 1.5 to 3 hours by the end of a day, but less early in one. The floor of 20,000 tokens covers a small network's bursts. The limit of 1/16 of the balance
keeps that floor from consuming a small sponsor's balance in its first epoch.

## Signing on all cores

No executor trait was needed. Each request is a tokio task, so the multi-thread runtime of the binary signs on every
worker, and the simulator's current-thread runtime signs in a deterministic order. A semaphore with one permit per worker
keeps waiting requests out of the scheduler's queue, where they would delay the replies to link probes.
