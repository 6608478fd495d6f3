# One holder evicted the fragments of the others

**Found by** a model tester, on real processes.

**Symptom.** A holder that served 2,800 manifests of one token blocked delivery from four honest ones.

**Cause.** A full assembler dropped the lowest unopened envelope, whoever had served it.

**Fix.** A relay may have two envelopes per token in memory, and only the relay with the most unopened envelopes loses fragments. A liar with over 1,024 tokens can still make polls incomplete.

**Test.** `pending_floods::delivers_although_one_holder_serves_thousands_of_valid_envelopes`. Without the fix, neither of its cases delivers. The tester's script holds.

**Failed attempts.** The first version of the test also passed without the fix. Its pages had 1,100 fragments, of which the client reads 1,024, so the
flood ended after one page. Pages of 750 were too short, because the fourth page that does not advance ends a listing. The message must also have
arrived in the full form, since compact fragments have their own limit.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
