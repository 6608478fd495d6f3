# restart-test-ignores-a-lapsed-request

- Found by: the full test suite on a loaded machine, in two of three runs. Only the second run's log was read.
- Symptom: `the_ledger_restarts_from_a_backup_when_every_validator_has_lost_later_blocks` timed out. All validators had asked for height 29, and the restored one applied block 30 at its next start.
- Cause: `/health` said `waiting for blocks that this validator has lost`, with a height, before the engine had replayed the stored blocks. On a slow disk
  all four validators then agree on the term's first height for seconds, and the procedure in docs/committee.md picks it. The request lapses at the next start,
  or discards the backup if the other three form the quorum. Delaying each synchronization in `state/` by 80 ms reproduced it: the requested height was the handover's.
- Fix: Until the replay ends, `/health` says `replaying the stored blocks`. The replay now includes a block whose finalization a crash left only in the vote journal.
- Cost: One more read at the start of each block that the archive had not yet reported.
- Tests: `reports_lost_blocks_only_after_it_has_replayed_the_stored_ones`. The end-to-end test reads the height from `/health`, and neither sleeps nor repeats a step.
- Wrong guess: that a backup from a crash yields a further block at its second start. Of 240 copies taken within 10 ms of a journal write, none did.

In 3 of 60 concurrent runs on an overloaded machine, its last `receive` exited with 3 after the delivery. In the traced run the directory lagged 0.6
to 1.4 s, with epochs of 2 s, so an unread address had expired by the clock only. That is the documented answer.
The test allows it only around such an expiry, still requires that poll to deliver the message, and requires the next one to exit with 0.
So must the poll that delivers a second message.

A wider margin for the directory's lag was tried and dropped. In a simulation, 1 of 20 first polls was incomplete with and without it: the one that spanned an expiry.
