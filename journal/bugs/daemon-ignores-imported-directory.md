# The daemon ignored an imported directory

**Found by** a model tester. After `directory import`, `receive` worked and the daemon stayed disconnected.

**Cause.** A process read the stored directory only when it opened. It could also overwrite a newer one.

**Fix.** The store records its version. A process adopts a newer one whenever a link fails, and never stores an older one.

**Cost.** One new record, which needs no migration, and one read for each failed link.

**Tests.** `a_client_without_a_reachable_guard_adopts_the_directory_that_another_process_has_imported` and
`an_older_directory_does_not_replace_the_stored_one_of_another_process`. Both failed without the fix.
