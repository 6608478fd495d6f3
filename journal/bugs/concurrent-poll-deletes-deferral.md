# A concurrent poll made an unfinished poll complete

- Found by: a model developer, by reading.
- Symptom: a full poll was complete without a message at its deferred relays.
- Cause: after its rounds, a poll made only the visits that were still stored. Another process, such as a daemon, deletes a deferral when its own visit ends, also if that has failed or began before acknowledgements were withheld.
- Fix: a poll remembers what its rounds have deferred. If the record is gone, an explicit poll makes the visit after a new delay, and so does any poll with unsent acknowledgements.
- Cost: in that race, `receive` waits for a visit that the other process may have completed.
- Test: `a_poll_is_not_complete_because_a_concurrent_poll_has_failed_its_deferred_fetch`.
