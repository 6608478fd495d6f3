# One unreadable block hid a whole mailbox

A model tester found that one block with EIO at each of three holders kept up to all of 30 messages from their
recipient, while `/health` was 200.

**Cause.** Only a wrong checksum counted as damage. A read error failed the whole page, and the slot stayed indexed, so
nothing repaired it.

**Fix.** A slot that fails two reads leaves the index for a quarantine (`store/quarantine.rs`). It is not erased like a
damaged one, because the error may be transient. Maintenance reads it again, and `/health` reports it.

**Cost.** A slot that was already unreadable at the start is not zeroed until it can be read. Erasing it after the
retention period was dropped: the first maintenance run can have the time of the genesis directory.

**Tests.** `an_unreadable_block_hides_only_its_own_fragments_and_only_while_it_is_unreadable`,
`erases_an_unreadable_fragment_at_its_deletion_and_at_its_expiry` and the seeded
`errors_at_any_disk_operation_cost_only_the_affected_records`. All failed without the fix.
