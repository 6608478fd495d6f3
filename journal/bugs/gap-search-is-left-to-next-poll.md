# gap-search-is-left-to-next-poll

- Found by: a model developer, whose change shifted the random sequence of two tests.
- Symptom: With two mailboxes, the complete poll that revealed a gap reported no `missing` message. The next one did.
- Cause: The search for the gap was a routine poll directly after the deferred visits. It had to defer the relays that those had just asked, waited at most 30 s
  for them, and its failure was ignored. It also deferred relays after `--no-wait`.
- Fix: The search has the poll's own mode and precedes the wait, so one delay serves both rounds. A deferral that became due during the first round gets a new delay.
  A gap that only a deferred visit reveals is searched in a second pass, within the rest of the 10 minutes. A poll whose search fails is incomplete.
- Cost: `receive` exits with 3 if its search fails or that second random delay does not fit, and the next one reports the gap. A poll can have three rounds instead of two.
- Rejected: a second full wait exceeds the promised 10 minutes. A delay that is shortened to fit helps a relay to link the two mailboxes.
- Tests that failed without the fix: `conversation_logs::the_poll_that_reveals_a_gap_reports_it_with_two_mailboxes`, `an_immediate_poll_reports_a_gap_without_waiting` and
  the seeded `a_poll_is_complete_only_with_the_report_of_its_gap_and_waits_at_most_10_minutes`. The two tests that had been loosened to two polls require one again.
- `catch_up::the_search_for_a_gap_shows_no_relay_two_mailboxes` and `the_search_for_a_gap_gives_no_relay_two_roles` guard the privacy of the new round.

## Three mailboxes with gaps

- Symptom: on a healthy network of 60 relays, 45 of 54 full polls of three mailboxes that each had a gap were incomplete. Every message was delivered.
- Cause: the second pass asked all mailboxes together again, so they overlapped as before and needed new delays. Those rarely fit into the rest of the 10 minutes.
  The first guess, absences of several days, was wrong: 12 of the 18 polls without an absence failed too.
- Fix: a deferred fetch that reveals a gap lists its own mailbox again at once. Those relays have just seen that address, so the repetition shows them nothing new.
  A search has ended when each open address of its mailbox has a full listing from after the gap, whichever fetch made it. Now 0 of 54 are incomplete
  (`a_full_poll_of_three_mailboxes_with_gaps_is_complete_within_the_longest_wait`).
- Left: the second pass remains for a conversation that spans two mailboxes, because asking the other one at once would link them.
