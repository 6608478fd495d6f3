# Open: a validator with an old disk can vote twice in one view

- **Found by:** A model developer, at 5404910.
- **Symptom:** By reading: a lost vote that no responding peer holds is invisible to the voting gate.
- **Cause:** When the committee needs its vote, or its disk is within two views, the validator relies on its journal and on the votes that a quorum returns.
- **Fix:** None. It is one of the f faults, and cannot fork the chain alone.
- **Cost:** None.
- **Test:** `refuses_a_second_vote_in_one_view_after_the_loss_of_its_disk`, expected to fail. A leader of a real committee proposes a second block in its view, and does not in the control that keeps its disk.

Two designs were rejected on paper, and neither was built:

- Waiting for every peer. A validator with an old disk cannot tell whether it voted to a peer that is now down. The ledger would then stop in the case of
  `resumes_without_equivocation_when_the_quorum_needs_a_validator_with_an_empty_disk`.
- A log of votes outside `state/`. A restored disk has an old log too. And if two validators lose `state/` just after a finalize vote, they could neither
  finalize nor nullify that view, so a complete copy would no longer resume the ledger.
