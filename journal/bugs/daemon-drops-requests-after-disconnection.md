# daemon-drops-requests-after-disconnection

- Found by: a model tester.
- Symptom: 32 of 100 pipelined sends ran if the program closed its connection.
- Cause: The first failed write ended the connection's task, with requests unread.
- Fix: A failed write ends only the output.
- Test: `daemon::runs_every_request_of_a_closed_connection`.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
