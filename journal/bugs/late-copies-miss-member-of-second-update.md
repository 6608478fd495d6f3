# Late copies miss the member of a second update

- **Found by:** A tester (a model), with the script `late-copies-miss-member-of-second-update`.
- **Symptom:** A new member wrote to the group, and one poll then fetched the whole list and an update with another member. That member lacked 9 of 12
  such messages.
- **Cause:** The recipients became final at the whole list, before the poll's other updates.
- **Fix:** Each update queues the copies that are lacking, and only the end of a complete poll makes the recipients final.
- **Cost:** The message stays `pending` until a poll is complete, which takes a follower one more round. A member that joins before then gets it too.
- **Test:** `a_message_that_is_written_just_after_joining_reaches_the_members_of_all_updates_of_one_poll`. The oracle of the property test now owes
  such a text too, though its default seeds passed without the fix.
