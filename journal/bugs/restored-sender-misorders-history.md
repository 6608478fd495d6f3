# restored-sender-misorders-history

- Found by: a model tester.
- Symptom: The messages of a restored sender were listed out of order. `restored-sender-is-listed-out-of-order` is the same bug.
- Cause: A message got the generation that was current at its arrival.
- Fix: Each record has its predecessor and its time. After a fork, branches are merged by time, and a message still follows its predecessor.
- Test: `conversation_logs::every_arrival_order_gives_the_same_history_reports_and_confirmations`.
- Cost: Two more fields per history record.
