# The issuer's debit log

## Problem

An issuer that crashed and was restored from a copy granted the last 30 s of debits again: a spent voucher of 50 tokens paid for 50 more. If the copy
lacked older debits, it withheld their number from every voucher, and an unused voucher of 40 tokens paid for nothing. The ledger had only one total, every 30 s.

Disk and ledger are equal after an ordinary crash and after such a restore, so the fix needs a record outside the disk, per voucher, before each signature.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Assessment |
| --- | --- |
| A second file, or the count in each voucher's file | Passes a test that restores only `vouchers/accounts`. A real restore brings back both. |
| A transaction before each signature | Shows the time of each redemption to everyone, and waits for a block. |
| A fixed-size sketch of the counts in the checkpoint | Attributes older debits, but leaves the 30 s. |
| A record to the validators on each debit | One round trip. A validator that also runs a guard would learn which clients the issuer sponsors. |
| The same, with an allowance that a busy voucher may run ahead by | No delay in a burst, but a restore overcharges by the allowance, and a copy from within the burst grants it twice. |
| **Records at a constant rate, in the validators' memory** | Exact while one validator that acknowledged has kept running. |

A constant rate would fill a bounded log with padding. The padding is therefore the other vouchers' counts in turn, which also refills a restarted validator's log. Counts only rise,
so records merge by their maximum, in any order and from any validator, and authenticated encryption leaves a dishonest one only the choice of omitting them.

A response that left on the tick would show the issuer's phase to a guard. Each one therefore waits for the rest of one whole interval. A record is read 20 ms before it is
sent, so that the journal's synchronization does not shift it.

Validators do not write the log to disk. That would be 5 synchronizations a second per issuer, for the case in which the issuer's disk is lost while all validators restart.
The checkpoint remains for that case.

## Cost

- Each round of token requests takes 220 ms longer, plus the round trip to a quorum, and up to 1 s while the validators are silent. A client has 32 tokens in flight, so it draws at most
  about 145 a second. Most refills are in the background. On a busy machine over loopback, three sends of 64 kB that each drew their tokens took 1.03 to 1.10 s, and 0.62 to 0.78 s
  with a67b550. Both made 72 requests in all.
- A record has 204 bytes, so each validator receives about 1 kB a second per issuer, before framing.
- A start waits up to 3 s for a silent validator, because a restarted one responds at once with an empty log.

The first version made a phone's day cost 0.6 to 3.0 kB more in eight runs of `gullwing-bench bandwidth`, and failed its byte budget. The quota query had trained the circuit's timeout, so
the first signature was late and was requested again. A voucher's circuit now has a margin of 560 ms instead of 60, and so leaves a dead middle half a second later.

## What no design can cover

Issuance must continue while no validator responds. A debit made then has no record outside the disk, and the two histories are equal again.
`keeps_a_voucher_spent_after_a_restore_without_any_validator` shows that, and is expected to fail.
