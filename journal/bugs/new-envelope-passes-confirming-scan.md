# A confirming scan passed a new envelope that lacked an index

**Found by** a model tester, by reading the code.

**Symptom.** A departure was confirmed beside an envelope with four indexes, if it was under 10 s old.

**Cause.** Such an envelope was neither a defect, since its puts might be on their way, nor partial.

**Fix.** Every envelope that lacks an index is one of the two.

**Cost.** A put that is in progress during the scan postpones the confirmation by a round.

**Test.** `confirms_no_departure_beside_a_new_envelope_that_lacks_its_index`.
