# One message of a fleet run was never delivered

- **Found by:** The checker, in [a run of `fleet-window.toml`](../ordinary-fleet.md#the-first-run) at b042e5ce.
- **Symptom:** One of 3,037,441 saved messages was undelivered when the drain ended, 101 s after its recipient's first poll. None of its five holders was on a failed machine. The recipient was not among the traced devices.
- **Cause:** Unknown.
- **Wrong guess:** That all five guards or middles of a sample were down, which 5.6% of silent relays predict for about one recipient. On simulated time, six stopped guards delay the delivery by 17 s, and six middles by at most 16 s.
- **A lead:** In [the run with six million devices](../ordinary-fleet.md#the-fourth-run), seven devices on machines that had recovered ended with undelivered messages. Each of the five whose explicit poll ended had `answer_count: 0`, 20 to 60 s after the
  window, so it reached no relay. Two of those had an overdue directory. The guess is a dial budget that the window had spent, or a guard on a saturated machine. On simulated time, a new device whose first six guards have stopped spends its budget in a routine poll, and then needs 78 s.
- **Fix:** Open. `--traces` now records which relays still hold an undelivered message, and the reports of its recipient's empty polls.
- **Test:** None shows it. `a_poll_delivers_although_a_whole_sample_has_stopped` covers the wrong guess.
