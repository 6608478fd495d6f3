# One holder evicted the fragments of the others

**Found by** a model tester, on real processes.

**Symptom.** A holder that served 2,800 manifests of one token blocked delivery from four honest ones.

**Cause.** A full assembler dropped the lowest unopened envelope, whoever had served it.

**Fix.** A relay may have two envelopes per token in memory, and only the relay with the most unopened envelopes loses fragments. A liar with over 1,024 tokens can still make polls incomplete.

**Test.** `pending_floods::delivers_although_one_holder_serves_thousands_of_valid_envelopes`.
It also passes without the fix, so it does not show the bug, and the tester's script was not rerun. The fix is unverified.
