# One message of a fleet run was never delivered

- **Found by:** The checker, in [a run of `fleet-window.toml`](../ordinary-fleet.md#the-first-run) at b042e5ce.
- **Symptom:** One of 3,037,441 saved messages was undelivered when the drain ended, 101 s after its recipient's first poll. None of its five holders was on a failed machine. The recipient was not among the traced devices.
- **Cause:** Not traced in the fleet.
- **Wrong guess:** That all five guards or middles of a sample were down, which 5.6% of silent relays predict for about one recipient. On simulated time, six stopped guards delay the delivery by 17 s, and six middles by at most 16 s.
- **A lead:** In [the run with six million devices](../ordinary-fleet.md#the-fourth-run), seven devices on machines that had recovered ended with undelivered messages. Each of the five whose explicit poll ended had `answer_count: 0`, 20 to 60 s after the
  window, so it reached no relay. Two of those had an overdue directory. The guess is a dial budget that the window had spent, or a guard on a saturated machine. On simulated time, a new device whose first six guards have stopped spends its budget in a routine poll, and then needs 78 s.
- **Reproduction:** On simulated time, 300 seeded sequences of lost packets, queues and refusals, with up to six failed guards. Explicit polls then needed up to 96 s, for three reasons:
  - The backoff before the next guard was up to 16 step timeouts, or over 30 s, while the budget had dials to spare.
  - Each query dialed the same failed guard first, because a guard that had refused ranked after it.
  - A dial that had timed out counted as failed only after 60 s, so the sample did not grow and two guards got every dial.
- **Fix:** The backoff is at most 5 s. Guards that have failed or refused take turns, and a refusal ends a failure. A dial counts as failed from its timeout. The budget is unchanged.

  | Change | Mean, s | Seeds over 20 s | Slowest, s |
  | --- | --- | --- | --- |
  | None | 5.5 | 29 | 96 |
  | Each alone, in the order above | 4.5, 4.8, 4.8 | 24, 26, 25 | 62, 76, 96 |
  | All three | 3.4 | 17 | 61 |
- **Wrong guesses:** Exempting the first dial of each guard from the budget gave a mean of 3.6 s. Allowing an explicit poll a dial 20 s after the device's last one, whatever sends had overdrawn, gave 3.3 s,
  but raised the dials to closed ports from 6 to nearly 8 a minute. Neither was kept.
- **Open:** No fleet was run, so that these were its causes is a guess. `--traces` records which relays still hold an undelivered message, and the reports of its recipient's empty polls.
  With a spent budget each failed guard still costs 12 s, and 24 s once a whole sample has failed: 111 s in the worst of 1,000 seeds, with one of the discarded changes.
- **Test:** `an_explicit_poll_reaches_a_working_guard_within_a_minute_after_any_outages`. `a_poll_delivers_although_a_whole_sample_has_stopped` covers the first wrong guess.
