# The limits of repair that no rule removes

Models wrote these arguments by reading the code. Each limit has a test that is expected to fail. All assume today's code of n fragments, in which
relays compete for indexes, and the rule that an operator gets one index of an envelope. A longer code with [a permanent index per operator](permanent-indexes.md) removes
the first, third, fourth and fifth. It was built as an experiment, and lacks an upgrade from 0.4.0.

## Every member has had another index

An outage looks like a departure, so it must be repaired at once, at a relay that has had no other index. The holder then returns, and the spare is
bound to a duplicate. After as many outages as there are spares, a lost index can go only to:

| Target | Why not |
| --- | --- |
| A relay that has had another index | It cannot prove an erasure. By repeating that k times, one operator would collect the envelope |
| A relay that is no member | No poll asks it, and the ledger does not pay it |
| Nobody, but earlier repairs wait longer | The duplicate is avoided only if the wait exceeds the outage. A departure's repair waits as long, and the risk of a loss grows with the square of that time |

So the index waits for a new member. The envelope keeps at least k indexes meanwhile, and further departures add members unless the phase has no
other relay. Simulator seeds 3479, 4319 and 4503 ended so at a67b550. The tests are `repairs_after_five_successive_holders_of_one_index_have_returned` and
`a_retiring_holder_is_replaced_after_both_spare_relays_have_lost_other_indexes`.

## Two colluding operators

A repair needs k terms. If two of five holders withhold theirs, the first honest departure leaves two, and nobody can rebuild anything without
them. No check can tell that from two further departures.

Grants that their requester signs would stop false grants, at 64 bytes where a slot has 4. That gains nothing against two members, because they can
become holders: helpers cannot enforce the order of candidates, since they cannot tell a slow candidate from a dead one. So the two ask first at an
envelope's next two repairs, which at 5% churn an hour come within about eight hours. Only n − k ≥ 3 together with signed grants tolerates
them. The test is `two_colluding_operators_cannot_block_a_repair`.

## k indexes on fewer than k relays

Simulator seed 3080 at 66b103de has 4-of-7 and a lying holder. One relay rebuilt an index of a pending envelope, and then got a second from the sender, which had
no seventh relay. Three more holders lost their disks within 21 s, while the others were down. That makes four losses, where the coding tolerates three.
The three honest relays still had four indexes, so the message was delivered, but the check expected a repair. A relay that sent two terms would count as two of the k
operators whose separation protects the envelope, so the rule stays. The check was not changed either.

## Half of a group fails while the validators are down

The rest see exactly what one side of an even partition sees, and a requester that reaches both sides would get an index from each.
[The tie-breaks that were considered](bugs/colluding-operators-block-repair.md) fail. Repair resumes with the next directory version.

## A pending message without a spare relay

Five relays are bound to four indexes, and [each way to save](bugs/reservations-block-pending-message.md) breaks another promise. The message is reported
as `pending`, stays in the outbox, and is sealed again in the next epoch. Nothing is lost, and no answer is wrong.

## False hints

They cost fetches and change no answer. [Every backoff](bugs/false-hints-widen-polls.md) lets the same liar delay a real message.
