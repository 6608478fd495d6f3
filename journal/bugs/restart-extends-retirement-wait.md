# Restarts extended a retirement's wait without limit

**Found by** a model tester, on real processes.

**Symptom.** A retiring relay with an unreadable block never exited if it was restarted every few epochs.

**Cause.** Each start assumed that the block might have a fragment of the current epoch.

**Fix.** The relay's departure time in the directory also bounds that epoch. Senders that are partitioned with it can still put for
`token_lifetime_epochs` + 1 epochs, so restarts can extend the wait by that much.

**Cost.** None.

**Tests.** `a_restart_does_not_renew_the_wait_for_unreadable_slots_indefinitely`.
