# daemon-exits-after-brief-full-disk

- Found by: a model tester.
- Symptom: The daemon exited after 3 s of a full disk, or at its descriptor limit.
- Cause: `follow` retried only a locked store, and a failed accept was fatal.
- Fix: Both are retried. Connections may use half of the descriptors.
- Test: `store::a_follower_logs_each_delivery_after_its_disk_was_full_at_any_write`, `daemon::survives_its_descriptor_limit`.
- Cost: The daemon accepts connections for only half of its descriptors.
