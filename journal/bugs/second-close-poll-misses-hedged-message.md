# The second of two close polls missed a hedged message

- Found by: a model tester, who looked for the cause of [a delivery of 61 s](../fleet-time.md#the-rehearsal). 3,000 devices polled every 20 s, and 30 of 72 relays had slow disks or links.
  The `slow_delivery` rows of `--traces` had two messages whose poll had ended quickly without them.
- Wrong guesses: a late hint, and the rollover. The same poll of the same device missed in two runs with different placements, so the cause was in the schedule.
- Cause: A poll under 10 s after the last [asks one holder](../frequent-polls.md), and relies on further polls if that one lacks its fragment. A device's rollover poll can be that close to its periodic one,
  and its next poll a whole period later. With a period of 60 s that gives 61 s. The rehearsal has no trace, so the number fits but proves nothing. A user who refreshes twice could wait 15 minutes.
- Fix: Holders are omitted only from the third of several close polls.
- Cost: Two more fetches for each pair of close polls. By calculation that is 5% of the polls in the fleet's rollover window. It was not measured.
- Test: `the_second_of_two_close_polls_finds_a_message_whichever_holder_lacks_it`.

## The last of three or more

- Found by: reading, with the fix above. Any poll that omits holders can be the last for 15 minutes, and the client cannot know that from the earlier ones.
- Fix: A poll omits holders only if the application has called `draw_poll_delay` since the previous one. The next call then returns 10 to 15 s at most, at random. A poll at that time asks three holders, so it needs no further one.
- Rejected: Asking three holders always, which costs 11% of the rollover's packets. A follow-up by a task of the client, which a suspended app does not have.
- Cost: One more poll after a series of close ones. An application with a timer of its own asks three holders in each poll.
- Tests: `the_last_of_several_unscheduled_polls_finds_a_message_whichever_holder_lacks_it`, and `one_further_poll_within_15_seconds_finds_what_the_last_of_several_scheduled_polls_has_missed`.
  The other tests of the rotation now call `draw_poll_delay` after each poll, with the same assertions.
- Limit: The message still waits for up to 15 s, or longer if the application ignores the delay that it has drawn.
