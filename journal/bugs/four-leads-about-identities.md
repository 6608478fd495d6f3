# Four leads about identities and revocations

A model found these by reading. Tests of the client library then showed each. None was run on separate processes.

| Symptom and cause | Fix | Test |
| --- | --- | --- |
| The thief of a revoked generation 0 could sign a route to any mailbox, and got replies from that identity if the mailbox had the same owner | After a recovery, such a proof counts only in a revoked mailbox | `the_thief_of_a_revoked_generation_0_cannot_prove_a_route_to_another_mailbox` |
| A group's text that was sent to two identities was a duplicate at the second, whose acknowledgement then differed from that of another owner | An identity without the group never acknowledges it, and one beside the group's identity does not keep it | `the_acknowledgement_of_a_group_text_does_not_depend_on_another_identity` |
| With a long revocation log, a text that preceded its invitation was shown without a lookup. No delivery of a withheld message had the flag of a revoked device either | It waits for the lookup, which can take another poll, and its delivery has `may_be_forged` | `a_text_that_precedes_its_invitation_is_shown_only_after_the_lookup_of_its_sender` |
| A block ended the memberships of two identities in the same second | All but that of the replies wait 1 to 10 minutes. That only blurs the coincidence: both still leave within the hour | `a_block_does_not_end_the_memberships_of_two_identities_at_once` |

A fifth lead, that `recover --mailbox` marks the groups of other identities as restored, was already fixed: it passes its scope.
