# repeated-restart-strands-validator

Found by a model developer, by reading. It has two forms.

`restart-ledger` with another height deleted the validator's commitment, although an absent validator could hold the certified handover. The
others then resumed the old chain, or certified a second restart with the same number, and the returning validator reverted them or never
joined. Now a commitment can only move to a greater height, and a restart's number includes its height, so the later one supersedes the
earlier. Counting abandoned commitments was rejected, because a quorum cannot agree on that count. Test:
`a_restart_from_a_greater_height_supersedes_one_that_only_an_absent_validator_completed`.

A request that was repeated between the handover and the restart block kept that validator from voting, which stopped a bare quorum. It now
votes for the restart block. Test: `a_request_that_is_repeated_after_the_handover_does_not_stop_a_bare_quorum`.

Cost: a validator that has signed a restart refuses a lower height, and a repeated request restarts the ledger even if a complete copy has
turned up.

Two leads of a model tester were checked by reading: an undecided restart could expire a claim window, or reuse a beacon round. Both needed
blocks before the deciding vote. A restart's chain now starts with the restart block, which skips the rounds and takes no time from a
window.
Test: `a_restart_takes_no_time_from_a_claim_window`.
