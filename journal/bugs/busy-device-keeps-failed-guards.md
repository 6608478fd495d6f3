# A busy device kept dialing failed guards

- Found by: a model, in the traces of [a mass departure](mass-departure-blocks-polls.md).
- Symptom: with two failed guards, every poll of a device whose tasks wait 400 ms for the CPU was incomplete.
- Cause: such a device postpones each hedge by 16 times that delay, but its search for a guard still ended after 10 s, before the third dial. A suspension then closed the dials before their failure was recorded.
- Fix: the timeout of a connection grows by the same allowance, and that of the search by one allowance per guard of the sample. An earlier hedge was rejected, because it adds handshakes to an overloaded device.
- Cost: a busy device that is offline gives up after up to 60 s instead of 10 s, within its caller's timeout.
- Test: `a_busy_device_leaves_two_failed_guards`. The load runs were not repeated.
