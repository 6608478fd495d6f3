# A closed epoch kept the repaired fragments of a delivered message

**Found by** a model tester, on real processes.

**Symptom.** The holders left before their acknowledgements. No later poll erased the copies that repair had made.

**Cause.** Acknowledgements name only the relays that served a fragment, and a closed address is never listed again.

**Fix.** When k queued acknowledgements of an envelope name inactive relays, the first n relays of the list get its tombstone too. They get no receipt.

**Test.** `acknowledgements::erases_the_repaired_fragments_of_holders_that_left_before_their_acknowledgements`.

**Cost.** Up to n more tombstone requests for such an envelope.
