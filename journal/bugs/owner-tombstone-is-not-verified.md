# A recipient's invalid tombstone was accepted

It was a documented limit: each such deletion caused a repair.

**Cause.** The check was skipped on an authorized channel to save CPU time.

**Fix.** The mailbox service verifies each tombstone.

**Cost.** One Ed25519 verification per deletion. It was not measured.

**Test.** `refuses_an_invalid_tombstone_on_the_owner_channel`.
