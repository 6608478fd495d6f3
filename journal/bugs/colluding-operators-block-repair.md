# Open: two operators or a half outage stop repair

Both are documented limits. Two holders that report false grants bar every candidate. If half of a group fails at once
while the validators are down, the rest refuse new grants.

**Cause.** A helper believes a grant that two operators report, and cannot distinguish departures from a partition.

**Attempt.** Requiring three reports of a grant made the first test repair, and failed no other test. It was not kept: by reading, a
real grant is then never inherited if one of its k helpers leaves first, so a relay could collect further indexes.

**Why it is open.** If the two operators hold fragments, as in the test, no fix is possible: after one loss, fewer than k honest holders
remain, and the two can withhold their terms. If they only claim fragments, grants that their requester signs would help. Those take
64 bytes where a slot has 4, and a signature in every probe's response, so they were not built.

For the outage no fix is possible either. The half that remains sees exactly what each side of an even partition sees, and a requester
that reaches both sides would get one index from each. A tie-break by rank does not help: without the requester the sides have four and five
members, so letting the four repair would stop the five, and with them some repairs after only four failures.
Nor does it help to count only the silent members that had fragments at their last summary: a sender on their side can have put more since.

A [hand-over](simulated-hand-overs-are-late.md) now succeeds although two holders withhold their terms, but not if they report false grants.

**Tests.** `two_colluding_operators_cannot_block_a_repair` and
`repairs_without_validators_after_half_of_the_members_leave_together`, both expected to fail.

Cost: None: the bug is open.
