# deleted-pending-message-is-sent

- Found by: a model tester.
- Symptom: A message was sealed and sent after `history delete`, `contact block` or `contact remove`, also by the daemon.
- Cause: An attempt read its message once and then waited for the network.
- Fix: Sealing, reusing a seal and recording a save check that the message is still queued, and a running upload checks every 500 ms.
- Test: `outbox::an_attempt_commits_only_against_the_state_that_it_read`, `a_running_upload_ends_when_another_process_deletes_its_message`.
- Cost: A read of the store every 500 ms during an upload.
