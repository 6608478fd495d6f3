# Spare fragments confirmed a missing repair

**Found by** a model tester, on real processes.

**Symptom.** `receive` exited with 0 without a message whose holders had been cut off from each other, and had then left.

**Cause.** Each holder omitted its fragment from its digest, so a scan by digests saw no defect.

**Fix.** Only a scan that lists every range confirms a departure.

**Cost.** After a departure, each member lists the group once: 14 bytes per fragment, or 0.8 MB for 12,000 envelopes.

**Test.** `confirms_no_departure_while_the_holders_cannot_reach_each_other`.
