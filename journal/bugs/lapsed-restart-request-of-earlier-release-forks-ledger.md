# A restart request of 0.2.0 that lapsed after the upgrade forked the ledger

- **Found by:** A model tester, on real processes.
- **Symptom:** After 50 blocks were lost and 8 turned up, the ledger resumed without a restart, and certified heights a second time.
- **Cause:** The `restart-ledger` of 0.2.0 lowers the watermark. The migration took that value for the greatest applied height.
- **Fix:** A version 1 watermark with a request is unknown. That validator reports lost blocks until a restart, or until a quorum has continued with the current rules.
- **Cost:** If more than f validators have such a request, even a complete copy needs another `restart-ledger`. Meanwhile `watermark` in `/status` and that
  command's `lost_block_count` are null.
- **Tests:** `reports_lost_blocks_after_a_restart_request_of_an_earlier_release_lapses`, `a_validator_with_an_abandoned_request_of_an_earlier_release_votes_once_the_others_continue`.

**Open.** Until then such a validator counts as down, so a bare quorum that includes it needs another validator or another `restart-ledger`. Letting it vote is
the bug above. An attempt resolved the watermark once the rest of a quorum reported known ones at or below the validator's height. The bare quorum resumed, but
`an_abandoned_request_of_an_earlier_release_and_one_dishonest_validator_cause_no_fork` finalized a second block at height 1. The running validators of those two tests have
the same files, so any rule that resumes in one forks in the other.
`a_bare_quorum_resumes_despite_an_abandoned_request_of_an_earlier_release` is expected to fail.
