# founder-test-gets-incomplete-poll

- Found by: one of two full test runs of the same product code, on an idle machine (K37).
- Symptom: In `every_founder_is_replaced_and_nodes_that_were_offline_follow`, `receive` delivered the message and exited with 3.
- Cause: Not traced. With epochs of 2 s, an unread address may have expired during the poll, as in [the restart test](restart-test-ignores-a-lapsed-request.md).
- Open. The test is unchanged.
