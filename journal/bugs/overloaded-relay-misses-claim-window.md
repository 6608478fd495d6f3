# overloaded-relay-misses-claim-window

- **Found by:** A model developer in the fleet runs, whose epochs lasted 2 s: 18 honest relays published no claim within the window.
- **Cause:** The claim worker waited without a limit for synchronizations that a claim does not need: the receipt log, its copy, the removal
  of another key's settled receipts and, in `relay claim`, expiry.
- **Fix:** Those writes run beside the worker, which waits a quarter of an epoch for them and then reads the store, as on a full disk.
- **Cost:** Until its late copy is durable, a claim fails if one of its receipts is lost.
- **Test:** `pays_a_relay_whose_disk_is_overloaded_for_the_whole_claim_window`.

The fleet run was neither traced nor repeated, and its relays may have lacked CPU time instead. A relay that cannot read and hash its receipts
within a window is down, as far as the ledger can tell. The window must end, because the audit's beacon must follow every claim.
