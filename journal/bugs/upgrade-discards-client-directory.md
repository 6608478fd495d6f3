# The upgrade from 0.1.0 discarded the client's directory

**Found by** a model tester. After the upgrade a client was back at version 0, and reached no relay while the validators were down.

**Cause.** Updates gained a `settings` field. The stored ones of 0.1.0 no longer decoded, and were skipped as damaged. The samples then dropped
every guard that version 0 lacks.

**Fix.** An update that does not apply is read again in the old format. That also covers backups, and the certificate is verified either way. It has no cost.

**Test.** `reads_the_stored_updates_of_the_first_release`, which failed without the fix.
