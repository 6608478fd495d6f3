# `validator reshare` returned before the next term ran

- **Found by:** The test suite, beside several builds.
- **Symptom:** A vote directly after `reshare` found no validator for 15 s, and failed.
- **Cause:** The command returned when the old term's last block was certified. The validators had yet to store the handover, replace their shares and create the
  new chain's files. With each synchronization in `state/` delayed by 150 or 250 ms, that took over 15 s, and the failure repeated.
- **Fix:** It returns once the new term has certified a block.
- **Cost:** The command takes as much longer as the new chain takes to start. The ledger still pauses for that time.
- **Test:** `reshare_returns_only_once_the_next_term_certifies_blocks`. Without the fix it failed in 4 of 6 runs, since the old chain can stop before its last block is certified.
