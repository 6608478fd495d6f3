# restores-leave-wrong-states-and-order

- Found by: a model tester's check of 12 recorded histories with faults, about 23,700 messages.
- Symptom: With seed 713, seven delivered messages of a repeatedly restored sender stayed `expired` after replies. With seed 712, after restores at both ends, one message was listed before an earlier one. No message was lost.
- Cause: Not traced. A simple reproduction of the first symptom passed.
- Open, without an attempted fix or a test.
