# Hedged puts prevented repair

**Found by** a model tester. Slow disks bound every spare relay to one index: 2, 3, 4, 4, 4, 4.

**First attempt.** Hedges left n − k relays unused, but a failed put released them.

**Cause.** A relay's first slow `fdatasync` blocks its event loop, so the middles report it as unreachable and the put fails, although
it is stored. The validators even unlisted such relays. The guess that the relay refuses as overloaded was wrong. Each retry also
rewrote the slot, so the acknowledgement took three synchronizations.

**Fix.** A fragment that some relay may already have goes to no reserved relay. Only a refusal, or the guard's report before the first
put, shows that a relay has none. One reserved relay is released 25 s after the seal's first put, and another every 15 s. A repeated
put rewrites only a slot from before the relay's start.

**Cost.** Sends past silent relays of a list of ten, in simulated time. Up to three cost nothing more.

| Silent relays | At 0.2.0 | First attempt | Now |
| --- | --- | --- | --- |
| Four, undetected | 1.2 s | 21.2 s | 25.6 s |
| Five, undetected | under 2.6 s | 42.2 s | 46.6 s |
| Five, which only middles report | | under 7.5 s | 40.6 s |
| Five, which the guard reports | | | 1.0 s |

A list of eight relays has such a delay from two undetected failures. A send whose middles reach too few relays leaves its guard only after 40 s.
The client's record of a seal has one more field.

**Tests.** `failed_puts_leave_two_spare_relays_for_repairs` and `a_repeated_put_of_a_committed_fragment_waits_for_no_synchronization`.

**Still open.** Puts that stall for over 25 s, and repeated outages of holders, can still bind every candidate. Simulator seeds 10041, 10085, 10133,
10137 and 10231 ended so, with at least k indexes, and delivered. That was before [failed repairs](failed-repairs-bind-every-candidate.md) stopped doing it.
An outage looks like a departure, so it must be repaired within 90 s, and rebinding the returned holder gives a relay two indexes.
`repairs_after_five_successive_holders_of_one_index_have_returned` is expected to fail.
