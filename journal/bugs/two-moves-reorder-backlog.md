# two-moves-reorder-backlog

- Found by: a model tester.
- Symptom: A backlog across two moves was printed under a stranger's name and listed out of order.
- Cause: A merged stranger's messages kept their stream, and deliveries kept the name of their commit.
- Fix: A merge moves the messages to the stream of the contact. Deliveries are read again from the history before they are reported.
- Test: `conversation_logs::a_poll_reports_a_backlog_across_two_moves_under_its_senders_name`, `conversation_logs::every_arrival_order_gives_the_same_history_reports_and_confirmations`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
