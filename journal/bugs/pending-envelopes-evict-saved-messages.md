# Thousands of pending envelopes evicted saved messages

**Found by** a model tester as a lead, from the code. A test on the scripted network confirmed it.

**Symptom.** With 3,000 incomplete envelopes at two of three remaining holders, a poll delivered 84 of 100 saved messages. It was incomplete.

**Cause.** Above 2,048 unopened envelopes, the assembler dropped the one with the lowest token id. Ranges are listed in parallel, so a new
fragment in a low range was dropped on arrival, before the next holder's page could complete its envelope.

**Fix.** The visit enforces the limit after each commit, and first drops the envelopes that its running listings cannot complete.

**Test.** `pending_floods::delivers_every_message_among_more_pending_envelopes_than_fit_in_memory`.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
