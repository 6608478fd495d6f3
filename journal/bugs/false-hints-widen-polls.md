# False hints widen every routine poll

**Found by** a model reviewer.

**Symptom.** A member of a group can cause a full poll in each round. It starts no additional round, so the cost is bounded by that of asking every member.

**Cause.** Hints cannot be verified.

**Failed attempt.** The client ignored hints for 10 minutes after a full poll. That bounded the cost, but the same member could then delay a real displaced
message by those 10 minutes, which breaks the promise that the poll after a hint finds it. `false_hints_do_not_delay_a_displaced_message` failed.
Every backoff has that effect, because a fetch returns only the age of the newest hint, which is the same for a true and a false one.

**Open.** A hint could name its sender, so that a false one costs one fetch. That changes `FetchEnd` and the relays' hint table, and was not tried.
One of the first relays could still name every member, and no rule can ignore it: it may be the only honest one of the three that
are asked, or the only one that a true hint has reached. It can also widen a poll without any hint, by serving an invented compact fragment.

**Test.** `possible_holders::false_hints_do_not_widen_every_routine_poll`, expected to fail.
