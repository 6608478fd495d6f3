# What a restored issuer reads, and when

## Problem

Eight finds had one shape. The issuer read the [debit log](issuer-debit-log.md) once, from the validators of its backup, and
applied it to the escrow and terms of that backup. Revocations reached the log only through the ledger.

## Options

Only the chosen ones were built.

| Question | Option | Assessment |
| --- | --- | --- |
| Which validators | Sign only after reading a quorum | Ends issuance while the validators are down. |
| | Ask the relays for the committee at each start | Delays every start by the slowest relay. |
| | **Read each validator once per run, when it becomes known or reachable** | A call to the ledger already finds the committee. The run's own records are skipped. |
| Which key signed | Each key's count in the log | Exact, but a loss that only the checkpoint shows still needs a bound. |
| | **Count the debits against every key until the run is confirmed** | One rule for both. Escrow that is counted in vain returns at the settlement. |
| Which runs precede a checkpoint | A generation number | A restored run repeats the number of a lost one. |
| | **The start time in the run's id, increasing within a journal** | An ancestor is always earlier, so no clock causes a false loss. |
| A revocation before the ledger was read | Log it with its debit | The next start would recover that debit and use up the reserve, with no ledger to renew it. |
| | **Log only the flag, and debit after the comparison** | Its file stays until then. |
| A repeated `refill` or `limit` | An absolute quota on the command line | Breaks scripts, and the sponsor must have noted it. |
| | **The terms in the log** | Whenever a repetition would be wrong, the voucher has drawn since, so the log has the change. |

## Cost while the validators are down

Issuance continues from the recorded reserve as before. `issuer revoke` takes effect at once, but waits 5 s and warns.
An issuer that was restored during the outage still trusts its files. It merges each voucher's count by the maximum when
the validators return, and the checkpoint reports the rest as lost.
