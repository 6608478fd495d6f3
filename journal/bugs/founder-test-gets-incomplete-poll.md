# founder-test-gets-incomplete-poll

- Found by: one of two full test runs of the same product code, on an idle machine (K37).
- Symptom: In `every_founder_is_replaced_and_nodes_that_were_offline_follow`, `receive` delivered the message and exited with 3.
- Cause, by reading: The test was wrong. With epochs of 2 s, a mailbox that is older than 16 s and was never polled loses an unread address every 2 s.
  A poll around that expiry is incomplete, as in [the restart test](restart-test-ignores-a-lapsed-request.md).
- Fix: The test has epochs of 30 s, so no address expires in its first 3.5 minutes. Its assertions are unchanged. It also requires exit code 0 from the first
  poll of a recipient that has only the genesis, whose sender needs new tokens. A model reviewer found that it then spans no settlement or token expiry,
  so a second test keeps the epochs of 2 s, with the checks of the restart test.
- Failed attempt: With epochs of 2 s, a recipient that is created directly before the send also exited with 3. A new identity's mailbox starts at the genesis's epoch, not at its clock's.
- Cost: The test takes up to a minute longer.
