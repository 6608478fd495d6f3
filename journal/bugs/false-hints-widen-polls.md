# False hints widen every routine poll

**Found by** a model reviewer.

**Symptom.** A member of a group can cause a full poll in each round. It starts no additional round, so the cost is bounded by that of asking every member.

**Cause.** Hints cannot be verified.

**Failed attempt.** The client ignored hints for 10 minutes after a full poll. That bounded the cost, but the same member could then delay a real displaced
message by those 10 minutes, which breaks the promise that the poll after a hint finds it. `false_hints_do_not_delay_a_displaced_message` failed.
Every backoff has that effect, because a fetch returns only the age of the newest hint, which is the same for a true and a false one.

**A wrong conclusion.** This page had argued that a poll must follow a hint that only one of its three relays reports. But it can ask the other two of the first n.

**Fix.** There were three ways to lie:

| Lie | Rule |
| --- | --- |
| One of the first n reports a hint, or pushes one | A poll needs n − k + 1 of the first n without a new hint, one of which is honest. It widens only if there are too few |
| A member sends hints to all of them | The consecutive hints of one member count after delays that double. Those of another count at once, so it delays nobody's. Until then one holder may be displaced, and a flag makes the poll ask a fourth relay |
| A holder serves an invented compact fragment | If none of the other first n has one, it must show the manifest before further members are asked |

The flag shares the 16 bits of the age, which now ends at 13 hours, so no cell grows.

**Cost.** A poll that asks one holder in rotation needs one more round trip to follow a real hint. So does a message of which only one of the first n has a fragment.
A follower widens at the third pushed hint in place of the first. Several hedges to one relay add a fetch to that mailbox's routine polls, in place of full polls.

**What stays.** Two colluding members can alternate their hints. A relay that pays a token can serve a valid envelope with too few fragments, which is searched for like any pending one.

**Tests.** `one_lying_relay_does_not_widen_every_routine_poll`, `a_routine_poll_finds_a_displaced_message_whichever_two_first_choices_deny_its_hint`,
`a_repeated_hint_reveals_a_message_with_one_displaced_and_two_lying_holders`, and those of `hint_table`.
