# The deletion of an abandoned seal waited for the next poll

- **Found by:** A model, from the code.
- **Symptom:** After `receive` had delivered a message and exited with 0, the fragments of its earlier, incomplete seal stayed until the next poll, which can be days later.
- **Cause:** Their tombstones were stored, but nothing scheduled a fetch for them.
- **Fix:** They get a deferred fetch, like the released parts of a long message. A full poll waits for it, an immediate one makes it at once, and `draw_poll_delay` schedules it.
- **Cost:** `receive` can wait up to 10 minutes after such a delivery.
- **What stays:** A device that goes offline during a deferral deletes at its next poll. Deleting earlier is what the deferral prevents, and a relay that held tombstones back would learn of the deferral.
- **Test:** `deletes_an_abandoned_seal_within_ten_minutes_of_the_delivery`.
