# A low bandwidth limit stalled a backlog of long messages

- Found by: a model tester.
- Symptom: With relays limited to 256 KiB/s and four waiting messages of 60 kB, up to 12 `receive` commands in a row exited with 3 and delivered nothing.
- Cause: The parts of an unfinished message stay at the relays, and a cursor lets the next poll skip them. It follows the k-th most advanced relay. In a full poll, the relays without fragments finish at once, so it stayed at the start.
- Failed attempt: Listing a resumed mailbox as one range changed nothing, because no listing was resumed.
- Fix: While k relays are unfinished, those that finished without a backlog do not count.
- Cost: A resumed poll lists the rest of the mailbox before it lists the whole.
- Test: `polls_that_each_get_25_pages_add_up_to_four_long_messages` failed without the fix.
