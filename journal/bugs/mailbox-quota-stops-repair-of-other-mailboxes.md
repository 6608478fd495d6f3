# One mailbox's quota stopped the repair of others

A model tester found that messages were lost after three departures if the spare relays were above 75% of `disk_limit`
and another mailbox of the group exceeded its share.

**Cause.** Any store error ended the batch of repairs, and a used share was the same error as a full store.

**Fix.** A used share is its own error, and skips only its token.

**Cost.** The helpers' terms for the refused tokens are sent again in each round.

**Test.** `a_mailbox_over_its_share_does_not_stop_the_repair_of_another`, which failed without the fix.
