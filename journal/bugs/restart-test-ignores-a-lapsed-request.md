# restart-test-ignores-a-lapsed-request

- Found by: the full test suite on a loaded machine, in two of three runs. Only the second run's log was read.
- Symptom: `the_ledger_restarts_from_a_backup_when_every_validator_has_lost_later_blocks` timed out. All validators had asked for height 29, and the restored one applied block 30 at its next start.
- Cause: The request lapsed, as docs/committee.md describes, and the test did not repeat the step as that page says. Why the block appeared only then is not traced.
- Fix: The test repeats the step once, and only if a later block of the old chain has appeared. Its assertions are unchanged.

In 3 of 60 concurrent runs on an overloaded machine, its last `receive` exited with 3 after the delivery. In the traced run the directory lagged 0.6
to 1.4 s, with epochs of 2 s, so an unread address had expired by the clock only. That is the documented answer.
The test allows it only around such an expiry, still requires that poll to deliver the message, and requires the next one to exit with 0.

A wider margin for the directory's lag was tried and dropped. In a simulation, 1 of 20 first polls was incomplete with and without it: the one that spanned an expiry.
