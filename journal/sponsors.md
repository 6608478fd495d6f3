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
| An allowance without an option | Not built. The issuer cannot tell that a voucher is published, because the link has the same secret | A derived secret for links would tell it, but the issuer stores only a hash and could not derive that for existing vouchers |
| How a source gets a replaced voucher | An instruction before the owner's next message to it | Sending it at the replacement tells every stranger when the owner is online, and costs a token each. A field in every header costs 32 bytes for ever |
| Replays of a transfer | The last transfer of each account | A set of all nonces grows without bound, since a transfer is free |
| Who can be paid | Existing accounts | New accounts let a typo destroy units, let a flood enlarge the state, and bypass the validators' admission of operators |

## Open

- A message that needs more tokens than the day's allowance has left, while some are left, fails as exhausted instead of waiting.
- The debit log does not have the start of an allowance, so a restore grants that day's allowance again.
- A restart from an older state undoes transfers, as it does grants. The `credits` file would need every balance to keep them.
