# Failed repairs bound every candidate to one index

**Found by** the simulator.

**Symptom.** After the terms of a repair had been lost for minutes, no relay could rebuild the token's next missing index.

**Cause.** A grant is durable before its term is sent. Each takeover got one, although the fault was on the helpers' side.

**Fix.** If another candidate has a grant of the index but no fragment, a candidate first makes a dry run with the same helpers. It has the
same checks, commit and response length, but no grant and no term.

**Cost.** A takeover takes a second round of requests and commits. `GetTerm` has one more field.

**Test.** `repairs_after_the_terms_of_an_earlier_repair_were_lost_for_minutes`.
