# On a slow link, fetches failed while their responses were queued

**Found by** a model developer, whose test of `--no-wait` had to accept an incomplete poll.

**Symptom.** At 32 kbit/s, a full poll delivered all 30 messages and was incomplete. Two holders got no receipt.

**Cause.** The first fetches timed out before any response had measured the link's rate, which started their 4.5 s deadline. Arriving responses then extended
the timers of the attempts, but not that deadline. Seven of ten fetches failed behind the pages of the first three.

**Fix.** The condition that extends an attempt's timer also postpones the deadline of its request.

**Test.** `slow_links::the_timeout_of_an_immediate_poll_restarts_with_each_envelope`, which now requires a complete poll and all 150 receipts.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
