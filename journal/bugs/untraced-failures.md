# Failures that are open without a test

Models found each of these. None has a fix, so none has a cost.

- At f8d6914, seed 20072 has `lost` after three of four indexes were destroyed within 18 s, which exceeds n − k. Seed 20003 has `unrepaired`.
  Seeds 20001 and 20290 have `unpaid_claim` by about one bond. They were not run again, but seed 10092 had that symptom, and its cause is
  [fixed](simulator-settlement.md).
- `a_shared_receive_guard_pairs_correspondents_no_better_than_chance` observes send and receive guards together. One run without the send guards found nothing above chance.
- `every_founder_is_replaced_across_settlements_and_the_expiry_of_tokens` failed once on an overloaded machine with "no token key for epoch 10".
  The guess is that `localnet` reported `ready` just before the last founding key expired.
