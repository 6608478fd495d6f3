# founder-test-gets-incomplete-poll

- Found by: one of two full test runs of the same product code, on an idle machine (K37).
- Symptom: In `every_founder_is_replaced_and_nodes_that_were_offline_follow`, `receive` delivered the message and exited with 3.
- Cause, by reading: The test was wrong. With epochs of 2 s, a mailbox that is older than 16 s and was never polled loses an unread address every 2 s.
  A poll around that expiry is incomplete, as in [the restart test](restart-test-ignores-a-lapsed-request.md).
- Fix: Both tests make the same checks. The first poll must deliver, and may exit with 3 only around an expiry. The next must exit with 0, and so must
  the poll that delivers a second message.
- Failed attempt: A recipient that is created directly before the send also exited with 3. A new identity's mailbox starts at the genesis's epoch, not at its clock's.
- Cost: None.
