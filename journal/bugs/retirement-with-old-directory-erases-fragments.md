# A relay that retired with an old directory erased its fragments

**Found by** reading the code, after a model tester's lead.

**Cause.** With a damaged or missing directory file, a relay starts from the genesis directory. If that does not name it as a member,
its scan has none of its tokens, so nothing seemed to need a hand-over.

**Fix.** A hand-over ends only in a round whose directory is at most one round interval older than the retirement.

**Cost.** Without validators, a relay with such a directory keeps its fragments. It could not exit before either.

**Test.** `a_relay_that_has_lost_its_directory_keeps_its_fragments_until_it_has_a_current_one`.
