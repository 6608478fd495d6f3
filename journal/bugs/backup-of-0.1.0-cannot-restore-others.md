# backup-of-0.1.0-cannot-restore-others

Found by a model tester, at 949caa0. If the only `state/` is a backup of 0.1.0 whose first blocks are pruned, the others stay at height 0.

That release did not certify snapshots, so one holder's offer cannot be told from a faulty validator's forgery, and no fix can accept it.
A backup can now be [restored on any validator](backup-of-another-validator-panics.md), and the procedure says to restore such a one on f + 1.
`ignores_a_snapshot_that_only_faulty_peers_could_have_offered` tests both the refusal of one offer and the acceptance of f + 1.

Cost: A backup of 0.1.0 must be restored on f + 1 validators.
