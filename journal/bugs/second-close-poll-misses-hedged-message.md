# The second of two close polls missed a hedged message

- Found by: a model tester, who looked for the cause of [a delivery of 61 s](../fleet-time.md#the-rehearsal). 3,000 devices polled every 20 s, and 30 of 72 relays had slow disks or links.
  The `slow_delivery` rows of `--traces` had two messages whose poll had ended quickly without them.
- Wrong guesses: a late hint, and the rollover. The same poll of the same device missed in two runs with different placements, so the cause was in the schedule.
- Cause: A poll under 10 s after the last [asks one holder](../frequent-polls.md), and relies on further polls if that one lacks its fragment. A device's rollover poll can be that close to its periodic one,
  and its next poll a whole period later. With a period of 60 s that gives 61 s. The rehearsal has no trace, so the number fits but proves nothing. A user who refreshes twice could wait 15 minutes.
- Fix: Holders are omitted only from the third of several close polls.
- Cost: Two more fetches for each pair of close polls. By calculation that is 5% of the polls in the fleet's rollover window. It was not measured.
- Test: `the_second_of_two_close_polls_finds_a_message_whichever_holder_lacks_it`.
- Limit: The last of three or more close polls can still miss such a message.
