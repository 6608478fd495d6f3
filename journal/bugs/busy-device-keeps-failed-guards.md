# A busy device kept dialing failed guards

- Found by: a model, in the traces of [a mass departure](mass-departure-blocks-polls.md).
- Symptom: with two failed guards, every poll of a device whose tasks wait 400 ms for the CPU was incomplete.
- Cause: such a device postpones each hedge by 16 times that delay, but its search for a guard still ended after 10 s, before the third dial. A suspension then closed the dials before their failure was recorded.
- Fix: the timeout of a connection grows by the same allowance, and that of the search by one allowance per guard of the sample. An earlier hedge was rejected, because it adds handshakes to an overloaded device.
- Cost: a busy device that is offline gives up after a minute or more instead of 10 s, within its caller's timeout.
- Test: `a_busy_device_leaves_two_failed_guards`. The load runs were not repeated.
- Regression: a model developer saw `a_device_that_lacks_cpu_time_dials_one_relay_for_a_poll` fail in a quarter of its runs. With waits of 4 s, the dial outlasted the allowance of 10 s, and the longer search now reached the hedge. The allowance is now at least four waits, up to 60 s. The test polls its tasks in random order, and is unchanged.
