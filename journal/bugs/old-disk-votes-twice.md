# Partly fixed: a validator with an old disk can vote twice in one view

- **Found by:** A model developer, at 5404910.
- **Symptom:** A leader that had lost its disk proposed a second block in its view.
- **Cause:** When the committee needs its vote, or its disk is within two views, the validator relies on its journal and on the votes that a quorum
  returns. A lost vote that no responding peer holds is invisible.
- **Fix:** Up to the last view in which an earlier process can have voted, a validator neither proposes nor votes to finalize. Progress needs neither:
  the view is nullified, or its block is finalized with a later one. The journal's certificates are now loaded before the first report to a peer, since
  that bound relies on them.
- **Cost:** A new chain, or a restart of all validators, skips about two views.
- **Tests:** `refuses_a_second_vote_in_one_view_after_the_loss_of_its_disk` and `refuses_to_finalize_a_view_after_the_loss_of_its_nullify_vote`.

## What remains, and why no fix is possible

Validator D is down, and V has lost its disk. In view v, A has voted to notarize a block, A and B have voted to nullify, and neither has heard from V or D.
In one history V never voted. In another, V and D notarized that block with A, and V voted to finalize it, but their messages to A and B were lost.
V, A and B have the same state in both. In the first, only V's nullify vote is sure to end the view, and O12 promises that a quorum resumes. So V casts it in
the second too. Expected-to-fail test: `refuses_to_nullify_a_view_after_the_loss_of_its_finalize_vote`.

V also still votes to notarize in those views, since a peer with a lower bound may propose there. That conflicts only if the leader signs two blocks. Either
way V is one of the f faults, and cannot fork the chain alone.

One attempt refused a nullify vote in those views whenever the disk was behind. It passed that test, but
`resumes_without_equivocation_when_the_quorum_needs_a_validator_with_an_empty_disk` then timed out after 180 s.

Three designs were rejected on paper:

- V could wait until a quorum has stored the notarization before it votes to finalize, at one more round trip per block. Its peers in that quorum and in the
  one that it later asks have only f in common. They can all lie, unless V counts as one of the f faults, and then the vote is harmless already.
- Waiting for every peer stops the ledger in the case of `resumes_without_equivocation_when_the_quorum_needs_a_validator_with_an_empty_disk`.
- A log of votes outside `state/` is restored with the disk. And if two validators lose `state/` just after a finalize vote, they could neither
  finalize nor nullify that view, so a complete copy would no longer resume the ledger.
