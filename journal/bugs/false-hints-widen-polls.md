# False hints widen every routine poll

**Found by** a model reviewer.

**Symptom.** A member of a group can cause a full poll in each round. It starts no additional round, so the cost is bounded by that of asking every member.

**Cause.** Hints cannot be verified.

**Failed attempt.** The client ignored hints for 10 minutes after a full poll. That bounded the cost, but the same member could then delay a real displaced
message by those 10 minutes, which breaks the promise that the poll after a hint finds it. `false_hints_do_not_delay_a_displaced_message` failed.
Every backoff has that effect, because a fetch returns only the age of the newest hint, which is the same for a true and a false one.

**Why no fix keeps the promise.** A routine poll asks three relays, of which two may lie. So a hint that only one of them reports may be true, and
the poll must follow it. The same relay can send the same responses without any message, and only asking the other members tells the two
apart. It can also serve an invented compact fragment. Earlier false hints prove nothing against it, since another member may have sent them.

A hint that names its sender would limit the other members to one fetch each, but not those three. It was not built: it does not fit the shortest
layer, which `FetchEnd` fills, and the next length raises a follower's bytes by a third.

**Cost.** None: the bug is open. An affected routine poll makes ten fetches instead of three.

**Test.** `possible_holders::false_hints_do_not_widen_every_routine_poll`, expected to fail.
