# closed-pipe-consumes-messages

- Found by: a model tester.
- Symptom: After a closed pipe, SIGHUP or a kill, no later `receive` printed the committed messages.
- Cause: The queue of unprinted events was in memory.
- Fix: The queue is stored in the transaction of the delivery. Each event is deleted before it is printed, and stored again if the write fails. Cost: one commit per printed line.
- See also: `full-disk-drops-unprinted-message`, which replaced that order.
- Test: `output_faults::the_next_receive_prints_what_a_failed_one_did_not`.
