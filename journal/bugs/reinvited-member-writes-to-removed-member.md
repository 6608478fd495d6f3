# reinvited-member-writes-to-removed-member

- Found by: a model tester.
- Symptom: A member that was invited again wrote to someone who had been removed while it was out.
- Cause: It kept the list of its former membership, and an invitation has no removals.
- Fix: A new membership drops all entries, which then only identify authors. Its copies follow the whole list.
- Cost: none.
- Test: `group_delivery::a_member_that_is_invited_again_writes_to_nobody_that_was_removed_meanwhile`.
