# thief-keeps-group-after-link-is-added

- Found by: a model that read the code.
- Symptom: The thief of an administrator without a recovery code endorsed a successor first. A member that added her true link kept writing to the thief, as a stranger, and ignored her.
- Cause: The group named the thief's identity, which the replacement of the link had only taken from the contact.
- Fix: The group follows the link that replaces another successor of the same generation 0, and forgets the thief's ranks.
- Cost: the thief's removals stand, as after any theft.
- Test: `group_restores::a_thief_that_has_endorsed_a_successor_first_loses_the_group_when_the_true_link_is_added`.
