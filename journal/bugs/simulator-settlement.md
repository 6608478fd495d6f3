# Two unpaid claims in the simulator

Both appeared in seeds 10,000 to 10,099 of version 0.4.0.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 10092 | Two operators each lacked a bond | The checker read the balances, then the relays. In between, the ledger removed two retired relays and returned their bonds | It repeats both queries until the balances before and after are equal. The log shows one repetition |
| 10070 | A retired relay published no claim | Its only receipt was damaged in the log. The journal slot still had it, but a start skipped that copy because the tombstone was logged | A start replays journaled receipts if the end of their log is damaged |

The first guess for 10070 was that the relay was ineligible after its hand-over. A trace showed that it could not read the record.
Excusing the loss in the checker was possible, since a damaged receipt is documented as lost. But the data was on the disk.
The fix costs a start one more read of up to 2,048 receipts for each key with a journaled one.

Three of `settlement::worker_tests` damage a receipt's log record to test a claim without it, and the fix repaired that damage, so it was reverted once.
They now damage the journal's copy too, with the same assertions.
