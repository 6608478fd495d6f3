# Open: two operators or a half outage stop repair

Both are documented limits. Two holders that report false grants bar every candidate. If half of a group fails at once
while the validators are down, the rest refuse new grants.

**Cause.** A helper believes a grant that two operators report, and cannot distinguish departures from a partition.

**Why it is open.** No change was built. Requiring three reports loses a real grant when one of its k helpers leaves. A
grant signed by its requester could not be forged, but takes 64 bytes where a slot has 4, so it needs a new slot format;
that is the fix left to try. Dropping the partition rule gives a requester one index from each side.

**Tests.** `two_colluding_operators_cannot_block_a_repair` and
`repairs_without_validators_after_half_of_the_members_leave_together`, both expected to fail.
