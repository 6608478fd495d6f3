# daemon-misses-delivery-of-killed-command

- Found by: a model tester.
- Symptom: The daemon never announced a message that a killed `receive` had committed. A delivery to one mailbox also released another's backlog out of order.
- Cause: Deliveries got their cursors only when any delivery was emitted, and then all at once.
- Fix: They are logged by id, and a follower logs those of other processes on a timer.
- Test: `store::a_follower_logs_each_delivery_after_its_disk_was_full_at_any_write`, `a_delivery_to_another_mailbox_does_not_reorder_the_log_of_a_backlog`.
- Cost: A follower reads the store on a timer.
