# recovery-undoes-unfetched-removal

- Found by: a model tester.
- Symptom: The administrator removed a member and recovered from an earlier backup before anyone had polled. The member was back, and nobody was told.
- Cause: Every instruction of a revoked device was acknowledged and ignored.
- Fix: Its removals wait for the first update of her next device, and then apply if they can precede that. See [the decision](../group-state.md).
- Cost: a thief can remove members in the epoch of the recovery, through a member that has not polled since. She is told, and invites them again.
- Test: `group_restores::a_removal_that_is_fetched_only_after_the_administrators_recovery_is_permanent`, `a_thief_removes_nobody_after_the_epoch_of_the_recovery`.
