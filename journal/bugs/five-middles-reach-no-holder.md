# Five middles that reach no holder

A model found by reading that such middles were never left. The sample now grows, and retries prefer a middle that has not failed.
`a_poll_leaves_five_middles_that_respond_but_reach_no_holder` failed without that.

A send still stayed. A trace showed that its class had six operators, so the sample grew only by the guard itself, which cannot be its own middle.
The circuit now moves to the next guard in that case, but only if too few storage relays are reachable for a send, because another guard then learns of
the client. `a_send_leaves_five_middles_that_respond_but_reach_too_few_storage_relays` failed without that.

That test was once reported to fail, without a log. It then passed 3,000 runs on a loaded machine, and 400 more had identical paths, byte counts and simulated times.

Cost: A send tries more middles before it gives up.
