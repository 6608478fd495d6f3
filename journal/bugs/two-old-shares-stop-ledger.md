# Two of four validators restored from before a resharing stop the ledger

- **Found by:** A model developer, at 5404910.
- **Symptom:** No quorum has shares of one term.
- **Cause:** Two current shares are below the threshold.
- **Fix:** That key cannot be saved, as shown below. A [recovery quorum](../ledger-recovery.md) replaces it.
- **Cost:** A further party to trust, and a delay of 6 hours.
- **Test:** `the_ledger_resumes_after_two_validators_are_restored_from_before_a_resharing`.

The shares of two terms lie on two polynomials of degree 2 that have only the group secret in common. That makes five unknowns, and two shares of each
give four equations, which every value of the secret satisfies. So the four disks do not determine the key.

Anything that is stored to change that, such as the previous share or an encrypted copy of each new share at the peers, makes two old disks and two
current ones sufficient to sign. Whoever seizes those four can run the same recovery. That breaks O15 and the rule that shares of different terms
do not combine.
