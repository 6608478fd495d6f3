# A poll that ended just after a delivery left all five fragments

- Found by: a model tester, with 12,000 devices on 96 relays, churn, a partition of 32 s and a drain of 170 s. Three messages of one device were at all five holders 197 s after their delivery.
- Cause: Acknowledgements are queued when the search for the last holders ends. If the poll's timeout ended first, the queue was empty, so the fetch counted as successful.
  `draw_poll_delay` then asked for no early poll, and the fragments stayed for the device's whole period. The poll had been retried through the partition, so it delivered at the end of its 30 s.
  An overload has the same effect. That device had no trace, so the test shows a sufficient cause.
- Fix: An opened envelope whose search is unfinished counts as not erased, so its fetch has failed. Cover counts too.
- Test: `a_phone_wakes_early_whenever_its_timeout_ends_between_a_delivery_and_the_deletion` tries 34 timeouts.
- Result: One run with 24,000 devices and 60 relays on two cores, in which polls took up to 120 s, left no fragment of 16,347 messages. It has no control.
- Wrong guess: that a successful poll deletes the failure of a concurrent one. A test could not show it: the second poll finds the fragments, and fails too.
- Limit: An application that is killed between a delivery and its acknowledgements records no failure, so they wait for its next poll.
