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

A middle refuses only what it has not transmitted, so such a put [no longer waits](../failing-relays.md#sends) for a reserved relay.

**Second fix.** An outage that the validators see adds a member, which leaves the list again at the return. Such members now repair after
the listed ones. They cost one more scan each, if a defect outlasts a round. The test is
`a_member_beyond_the_list_repairs_after_five_successive_holders_have_been_listed_again`.

**Still open.** Outages that the directory does not show, lost disks and puts that stall for over 25 s can bind every active member. Simulator seeds 10041,
10231, 10261 and 11545 end with `unrepaired`, with at least k indexes.

No fix keeps both promises. An outage looks like a departure, so each must be repaired within 90 s, at a relay that has had no other index. Five
in a row use all five spares of a list of ten. The next missing index then needs a relay that has had another, and that cannot prove an erasure, or
a relay that is no member, which no poll asks. A longer list only raises the count.
`repairs_after_five_successive_holders_of_one_index_have_returned` is expected to fail.

The wait past four silent relays of ten stays for a similar reason. For its first seconds a silent relay looks like one whose disk has stalled, and the four may each store a fragment. Five acknowledgements
then bind nine relays, which leaves one for repairs in place of two. Probing the substitutes first would help only if some of the four are substitutes, and would add a round trip to every other failover. It was not built.
