# A validator that missed a restart of 0.2.0 undid it after the upgrade

- **Found by:** A model tester, on real processes.
- **Symptom:** The returning validator exited at every start. If it had a snapshot, the others adopted it, and lost certified blocks.
- **Cause:** A restart of 0.2.0 continues on the lost history's chain, so the certificates of both histories were valid until the next resharing.
- **Fix:** The first block with the current rules ends such a chain. Its handover has restart number 1, so a returning validator follows it like any other restart.
- **Rejected:** A resharing at the upgrade needs the absent validator.
- **Cost:** One change of chain, which pauses the ledger for seconds.
- **Test:** `a_validator_with_the_lost_history_follows_a_restart_of_an_earlier_release`.

## The order of the upgrade

Until that block the chain still had the bug, so such a validator had to start last. When a model developer started it first, on real processes, it exited in
one run and reverted another validator in the other. A model tester saw all four continue the lost history.

- **Fix:** On a chain that an earlier release may have run, engines connect only if their stored blocks have the same restart time. A validator learns its own by
  one replay without peers. It discards its blocks once f + 1 members report a later restart, or one does and its own `network.directory` or
  watermark confirms that. A handover of the lost history is refused.
- **Cost:** One more replay at the first start, a `restart-time` file among the blocks, and a request to each member every 2 s until the validator votes.
- **Tests:** `a_validator_that_missed_a_restart_of_an_earlier_release_starts_in_any_order`, `a_handover_of_the_lost_history_does_not_undo_a_restart_of_an_earlier_release`.

A model tester found two gaps in the first version. A validator with blocks of both histories asked its peers once and exited, and now waits. The watermark counted only
without any block. Tests: `a_validator_with_blocks_of_both_histories_waits_for_the_others`, `validators_that_downloaded_the_lost_history_follow_one_complete_copy`.

## A validator that misreports its history

- **Fix:** A validator that has applied the restart refuses a downloaded snapshot with an earlier restart time, before it saves it. Blocks and handovers of the lost history were
  already refused, and a download waits for the replay, so it is no longer reverted.
- **Cost:** It exits instead. On such a chain, a downloaded snapshot is decoded twice.
- **Test:** `a_validator_that_misreports_its_history_reverts_no_other_during_the_upgrade`.

**Open.** That check does not prevent the stop, because the consensus library stores each valid certificate before the application sees its block. A dishonest validator
can name the later restart and send the lost history, as it could under 0.2.0, until the first block after the upgrade. Stored certificates
do not name their history, and the others need them to agree on the block that ends the chain. A resharing under 0.2.0, before the upgrade, ends the chain too.
`a_validator_that_misreports_its_history_stops_no_other_during_the_upgrade` is expected to fail.
