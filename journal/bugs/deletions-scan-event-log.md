# deletions-scan-event-log

- Found by: a model tester, as a lead.
- Symptom: With 100,000 logged events, `history.delete` blocked for 36 s. Other writers fail after 20 s.
- Cause: The fix of [deleted-message-leaves-text-hash-and-relays](deleted-message-leaves-text-hash-and-relays.md) read the whole log twice under the write lock.
  That took about 1 s per deletion in a test of the store, and a connection runs 32 at once.
- Fix: A deletion indexes the save events since the previous one, and finds its own in that index.
- Cost: One record per sent message. The first deletion after 100,000 events takes about 4 s for them, and the next ones 1 ms. Each still lists the idempotency keys.
- Test: `outbox::a_deletion_reads_only_the_events_since_the_previous_one`, which failed without the fix.
