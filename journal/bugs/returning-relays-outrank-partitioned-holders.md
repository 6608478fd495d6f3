# Returning relays outranked partitioned holders

**Found by** a model tester, on 84 relay processes. Half of the saved messages were never delivered, although no holder was lost.

**Cause.** A relay that was inactive at an epoch's start was a member only if its rank fitted that epoch's list. A partitioned sender
uses the list of the partition's start, and relays that had returned since then filled the later one.

**Fix.** The draw also follows the earlier lists, and keeps a relay that was on one within four directory intervals of its departure.

**Cost.** A placement follows a second timeline of up to eight epochs, and has more members under churn. The added members are not
paid, because stored audits must keep their results.

**Test.** `keeps_partitioned_relays_as_members_when_others_return_and_outrank_them`.
