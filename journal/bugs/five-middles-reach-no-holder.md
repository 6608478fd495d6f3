# Five middles that reach no holder (partly open)

A model found by reading that such middles were never left. The sample now grows, and retries prefer a middle that has not failed.
`a_poll_leaves_five_middles_that_respond_but_reach_no_holder` failed without that. A send still stays, for a reason that was not found:
`a_send_leaves_five_middles_that_respond_but_reach_too_few_storage_relays` is expected to fail.
