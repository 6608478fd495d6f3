# overloaded-relay-misses-claim-window

- **Found by:** A model developer in the fleet runs, whose epochs lasted 2 s: 18 honest relays published no claim within the window.
- **Cause:** The claim worker waited without a limit for synchronizations that a claim does not need: the receipt log, its copy, the removal
  of another key's settled receipts and, in `relay claim`, expiry.
- **Fix:** Those writes run beside the worker, which waits a quarter of an epoch for them and then reads the store, as on a full disk.
- **Cost:** Until its late copy is durable, a claim fails if one of its receipts is lost.
- **Test:** `pays_a_relay_whose_disk_is_overloaded_for_the_whole_claim_window`.

The fleet run was neither traced nor repeated, and its relays may have lacked CPU time instead.

## Open: a relay without CPU time

`pays_a_relay_that_gets_no_cpu_time_for_the_whole_claim_window` is expected to fail. Such a relay is down, as far as the ledger can tell, and the window must end,
because the audit's beacon must follow every claim. An earlier claim would only move the problem to the audit window. By calculation, a fleet relay's 400,000
daily receipts take about 10 s of CPU time in a window of 48 hours.

No rule pays every such relay. By L5, a claim's pay depends on all other claims of its key: a duplicate fragment or a reused token pays nobody, and the total is capped.
By L2, the punctual relays are paid by epoch 18, and the rest of the escrow goes to the treasury. A claim that arrives later can no longer void theirs, so some deadline must
precede the payment, and a process can be without CPU time until any deadline. No other party can claim in its place, since only that relay has its receipts. Publishing
each receipt as it arrives breaks B10. The open case costs the relay one key's pay.
