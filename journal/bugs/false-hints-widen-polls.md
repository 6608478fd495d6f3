# False hints widen every routine poll

**Found by** a model reviewer.

**Symptom.** A member of a group can cause a full poll in each round.

**Cause.** Hints cannot be verified.

**Open.** No code was tried. A backoff would let the same member delay real displaced messages, unless hints name their senders.

**Test.** `possible_holders::false_hints_do_not_widen_every_routine_poll`, expected to fail.
