# A vote failed when one validator died at a term's start

- **Found by:** A model tester's random committee procedures. A model developer reproduced it in 1 of 83 replacements.
- **Symptom:** With three of four validators running, a vote failed after 15 s. The ledger then continued by itself.
- **Cause:** A validator that enters a term three views late cannot be told from one with an old disk, so it abstains. If another dies then, it votes only after
  10 s without a block. Its log showed 14 s, presumably because a block request to the dead validator took the timeout of 4 s.
- **Fix:** Commands wait for 30 s while validators are catching up. The abstention protects against double votes, and is unchanged.
  Afterwards 62 of 62 such votes succeeded, the slowest after 15.1 and 16.1 s.
- **Cost:** While validators run without a quorum, a `ledger` or voting command fails after 30 s instead of 15 s.
- **Test:** `a_vote_waits_for_the_end_of_an_abstention`.
