# A message to a group overtakes a removal

- **Found by:** A tester (a model), with the script `teams/group-send-overtakes-removal-by-block`.
- **Symptom:** After `contact block`, the members got the next message of the administrator without the removal, and answered to the removed member
  too.
- **Cause:** A send did not transmit the queued updates. An earlier change sent them beside the copies, so a copy could still be saved alone.
- **Fix:** A copy is sealed only once its conversation has no queued instruction of a group. Its attempt sends those first.
- **Cost:** One more round trip for a send that follows an unsaved change.
- **Test:** `a_copy_is_saved_only_after_the_removal_that_precedes_it`.
