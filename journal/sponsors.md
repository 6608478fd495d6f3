# Managing vouchers, and transfers

## Problem

A model tester who acted as a sponsor could not list, label, inspect, refill or expire a voucher, and could revoke one only with its secret code. One person could spend a tip line's
whole voucher. After its owner published another, sources with the first link could not answer. Credit could not leave an operator's account.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What `refill` means | The number of tokens left afterwards | Adding N pays twice when the command is repeated |
| The allowance | The spent count at the epoch's first debit, in the journal | The allowance times the days since creation needs no state, but an idle month lets one flood take a month's tokens |
| What a client sees at the allowance | A refusal that it retries, so the tip stays in the outbox | A quota of 0 fails the send. The full quota makes a client ask for batches that can never be signed, and hides its other vouchers |
| An allowance without an option | The client that publishes tells the issuer, which sets 1/30 of the quota, and at least the 100 tokens that cover the longest message. Any holder of the code can do that, and could spend it all anyway | A derived secret for links cannot be derived from the stored hash of an existing voucher. An allowance on every voucher would stop a private user's file. A flag from sources would be omitted by an attacker |
| A message beyond the rest of the allowance | On a shortage the client asks for the whole allowance. It waits if that suffices, and else fails with both numbers | Drawing each day's rest until the message fits lets one source block the others for days |
| Transfers in a restart from an older state | The `credits` file has each account's net amount and last payment. The restart moves the differences | An earlier guess was that it needs every balance. A list of transfers grows without bound |
| How a source gets a replaced voucher | An instruction before the owner's next message to it | Sending it at the replacement tells every stranger when the owner is online, and costs a token each. A field in every header costs 32 bytes for ever |
| Replays of a transfer | The last transfer of each account | A set of all nonces grows without bound, since a transfer is free |
| Who can be paid | Existing accounts | New accounts let a typo destroy units, let a flood enlarge the state, and bypass the validators' admission of operators |

## Open

- A voucher that was published by 0.3.0 has no allowance until `mailbox publish` is repeated.
- The debit log does not have the start of an allowance, so a restore grants that day's allowance again.
- A restart pays a transfer whose units came from a lost grant out of the treasury, so that grant must not be repeated in full.

## What a second model broke

It ran about 75 mistyped, repeated and killed commands against a local network. No file was damaged and nothing was paid twice.

| Finding | Fix |
| --- | --- |
| With a wrong `--data-dir`, `revoke` said that the voucher was already revoked | Each command first checks that the directory is an issuer's |
| A `refill` with too many zeros could not be undone | `limit --tokens` |
| A transfer with the nonce 2^64 − 1 blocked the account's transfers for good | The command refuses a step above 2^52 |
| Repeating an older transfer advised a greater nonce, which pays twice | The error says that it may have been paid |
| A relay's `identity.key` as the payer gave "balance=0" | The error names the expected files |
| By reading the code: a repeated `revoke` did not send an interrupted revocation to the validators | It sends any pending one |

It found no defect in the units, without running systemd. The four services' traced system calls are within the filter, a network runs with `/proc` restricted as by
`ProcSubset=pid`, and a relay with only `CAP_NET_BIND_SERVICE` is listed on port 443.

## What a third model tried

In one run, five sources sent tips and a 60 KiB file through a published voucher of 1,000 tokens. Files of 300 KiB and 2 MB failed at once and spent nothing. The error advised
shorter messages, and now also names the sponsor. A second 60 KiB file drew 16 tokens and waited, without blocking a later tip, and arrived after `limit --none`.
Ten killed and repeated transfers paid once each, and of two concurrent ones with one nonce, one was paid.

These remain:

- `send --file` tells a source "you have 0" tokens, also with `--dry-run`, although the link's voucher may pay.
- An owner who publishes its own voucher limits its own files too, and is told to add a voucher.
- The error for a mistyped recipient of a transfer says "the account", and not which.
