# A retiring relay erased a new fragment

**Found by** a model tester, by reading the code.

**Symptom.** A relay that retired just after a put erased that fragment at once, so the message could be saved with four holders.

**Cause.** With one index, the envelope looked unrecoverable.

**Fix.** A fragment that is under 10 s old counts as a sole copy.

**Cost.** A retirement can take one more round.

**Test.** `hands_over_a_new_fragment_whose_other_puts_are_still_on_their_way`.
